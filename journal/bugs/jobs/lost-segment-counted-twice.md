# One lost segment counted twice, and a job lost its committed rounds

**Found by** a reviewer who read the code, and reproduced by a tester; both are models. While the record file was unwritable, one damaged segment made the job restart from round 0.

**Cause.** The scheduler counted the fault, its write failed, and a new monitor reported the same error of the same epoch. The discard of the checkpoint did not await the write barrier either.

**Fix.** The counts of errors, the reports of damaged scratch files and the exclusions of nodes each remember their epoch, so a repeated detection gets the same response. Counting only after the write would miss
a write that timed out but was applied. Discarding a checkpoint and failing a job await the barrier.

**Cost.** None.

**Tests.** `FaultThatIsDetectedAgainAfterAFailedWriteGetsTheSameResponse`, `OnlyAFaultInAnotherEpochDoublesTheExclusion`.
