# A job that lacked memory stayed `queued` while nothing ran

Found by a tester, which is a model. In the second of two equal outages, a job had `queue_position` 1 and no reason.

**Cause.** The scheduler skipped the write of a stall if the text of the reason was unchanged, although the job had been requeued meanwhile.

**Fix.** It also writes if the state that users see is not `stalled`.

**Cost.** One more etcd write for each repeated stall.

**Test.** `FaultResponseTest.RequeuedJobIsStalledAgainWhenTheSameShortageReturns`, and `test_jobs_that_lack_memory_are_stalled_in_each_outage`.
