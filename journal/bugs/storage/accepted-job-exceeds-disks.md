# Three nodes accepted a job that their disks could not hold

Found by a tester, which is a model. The job filled all disks in the phase `output`, and stayed `stalled`.

**Cause.** Admission assumed that fragments take 250% of the data, and compared that with the sum of the free space. Three nodes write 300%,
degraded writes take up to 600%, and each node gets an equal share, whatever its disk.

**Fix.** `DiskDemand` asks `plan_write` for the code of the healthy nodes, and compares each node's share with its own free space. A
minority of smaller disks counts as full, which raises the share of the others. The results of the other accepted jobs count too. 250% remains the
least figure, because small segments have more parity.

**Cost.** Clusters of three or four nodes, degraded ones and those with a long queue refuse some jobs that they accepted.

**Tests.** `AdmissionTest.UsesTheRateOfTheCodeThatTheSurvivorsOfAnOutageWrite`, `AdmissionTest.OneLargeDiskDoesNotMakeUpForSmallOnes`.
