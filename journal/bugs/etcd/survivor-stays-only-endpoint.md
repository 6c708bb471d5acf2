# After a recovery, the loss of the survivor stopped the cluster

Found by a tester, which is a model. It happened after three of six recoveries, with `fully_redundant` true.

**Cause.** If the earlier voters rejoined before there was a coordinator, their record was unchanged, and so never outranked the recovery's list of one voter.

**Fix.** The coordinator rewrites a record of an earlier generation.

**Cost.** One more etcd write after a recovery.

**Test.** `test_recovery_outranks_the_earlier_voter_list_and_raft_terms`.
