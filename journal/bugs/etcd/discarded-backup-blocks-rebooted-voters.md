# A backup from before a recovery kept a rebooted majority from resuming

Found by a tester, which is a model. `cluster resume` ended the wait.

**Cause.** The discarded log had the higher Raft term, and so looked newest.

**Fix.** A recovery raises the term by 2^20.

**Cost.** None known.

**Test.** `test_recovery_outranks_the_earlier_voter_list_and_raft_terms`.
