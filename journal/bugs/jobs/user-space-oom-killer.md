# Under a user-space OOM killer, one job blocked the queue for ever

The developers had recorded it, and a tester reproduced it; all are models. A node was killed every 4 s, and its job stayed `running`.

**Cause.** Only a kill by the kernel paused a job. Any other loss of a worker was retried at once, without a limit.

**Fix.** After eight recoveries without a commit, a further loss stalls the job with that reason, for 1 s and then up to a minute, and it goes
last in the queue. The count comes from the job's record, because the kill may end the coordinator too.

**Test.** `FaultResponseTest.JobThatKeepsLosingWorkersWithoutACommitStalls`.

**Cost.** Repeated losses of workers without a commit now pause a job for 1 s, or up to a minute if one node is lost each time, and let later jobs pass it.
