# A damaged etcd member denied a complete job

Found by a tester, which is a model. With a flipped bit in the key of a record, `status` exited with 2.

**Cause.** An empty reply of one member was trusted.

**Fix.** By [the confirmation of every reply](high-revision-member-loses-jobs.md). A missing or differing confirmation
gives 503.

**Cost.** See there.

**Test.** `test_damaged_member_changes_no_answer[missing_job]` and `[missing_part]`.
