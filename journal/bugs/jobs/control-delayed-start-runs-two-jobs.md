# A delayed etcd write made two jobs run

Found by a tester, which is a model. Two jobs were `running`, and that of lower priority had the workers.

**Cause.** The write that started the first job timed out, the scheduler started the second, and the first write was applied afterwards. Its
conditions named only its own job and the coordinator.

**Fix.** Each start of an epoch writes one shared key, on condition that the key has not changed since the snapshot on which the scheduler
decided. A condition on all job records would need no new key, but each upload or submission would then defeat a start.

**Cost.** One more etcd key, which each start of an epoch writes.

**Test.** `CommitterTest.DelayedStartOfAnEpochFailsAfterAnotherJobHasStarted`.
