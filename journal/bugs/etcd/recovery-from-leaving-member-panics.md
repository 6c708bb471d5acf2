# etcd panicked for ever after a recovery from a member with its own removal

A tester, which is a model, suspected it from the code. We reproduced it: each start ended with `panic: removed all voters`. By then the procedure has deleted the other logs.

**Cause.** A recovery commits the whole log, with the member's removal, and then removes all others.

**Fix.** The command refuses such a member.

**Cost.** If it is the only survivor, there is no recovery, as before. Cutting an uncommitted removal from the log was not built.

**Test.** `test_member_with_its_own_uncommitted_removal_is_refused_as_the_survivor`.
