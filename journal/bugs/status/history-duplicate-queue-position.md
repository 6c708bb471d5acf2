# Jobs that were submitted at the same time shared one queue_position

Found by a tester, which is a model. Eight jobs had the positions 1, 1, 1, 1, 1, 1, 1 and 8.

**Cause.** The position lacked the scheduler's tie-break, and counted the jobs of a mirror that may be stale.

**Fix.** Ties go by job ID, and the queue is read in one transaction.

**Cost.** The position takes a read of the queue from etcd.

**Test.** `test_concurrent_submissions_have_distinct_queue_positions`.
