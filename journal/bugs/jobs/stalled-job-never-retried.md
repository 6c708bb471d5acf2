# A stalled job was never retried while the queue was busy

Found by a tester, which is a model. A job that lacked memory got no retry in 130 s, while 200 short jobs ran.

**Cause.** A job that keeps stalling goes last in the queue, and this queue never emptied.

**Fix.** It regains its position once no stalled job has had an epoch for 50 s. Stalled jobs still cannot take turns for ever.

**Cost.** Other jobs wait for those retries.

**Test.** `QueueTest.RunsJobsInOrderOfSubmissionAndFailingOnesLast`.
