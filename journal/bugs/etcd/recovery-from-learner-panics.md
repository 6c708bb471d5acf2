# etcd panicked for ever after a recovery from a joining node

Found by a tester, which is a model. The documented steps chose that node, and deleted the log of the surviving voter.

**Cause.** `--force-new-cluster` removes the other members, and does not promote a learner.

**Fix.** The command refuses a learner. Promoting it would have been unsafe, because its log may be incomplete.

**Cost.** A cluster whose only survivor is a learner cannot be recovered with this command.

**Test.** `test_joining_node_is_refused_as_the_survivor`.

A learner without `members.json` was still accepted. Now it is refused too if its first log file has no promotion; the same test covers that.
