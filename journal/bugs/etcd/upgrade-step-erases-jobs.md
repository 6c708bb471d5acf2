# The documented upgrade of etcd erased all jobs of 0.4.0

Found by a tester, which is a model. The changelog said to upgrade etcd first, and the procedure with an outage deleted `data/etcd` on all nodes. No quorum formed again.

**Cause.** Releases before 0.5.0 have their jobs only there, and the procedure did not name that precondition.

**Fix.** It does now, renames the directory instead of deleting it, and ends with a check. The other steps that deleted something were changed likewise: the restore of a backup, the
choice between two sides of a recovery, and the discarding of later nodes. `cluster status` offers `delete-fragments` only while all nodes run, and no fork or database is unresolved.

**Test.** `test_side_of_an_abandoned_recovery_that_the_operator_discards_loses_no_job`, and `test_documented_change_of_etcd_can_be_undone`.
