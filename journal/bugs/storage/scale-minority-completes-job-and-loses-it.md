# A cut-off minority completed a job, and a rebuild kept the record without its data

**Found by** a tester, which is a model.

**How it showed.** 20 of 41 nodes, with five voters, were cut off during a job. All but one returned empty. The job was `complete`, and its result `lost`.

**Cause.** A write needed only a third of a stripe and one more holder, so the minority stored the result among itself. The survivor brought the
unpublished end to the rebuild, which freed the input.

**Fix.** A minority [completes no write](../../majority-side-writes.md), so it can commit neither a checkpoint nor an end.

**Cost.** See there.

**Test.** `LargeClusterTest.*CompletesNoWrite`, `PromisedLossTest.OnlyTheMajorityWritesDuringAPartition`, and the fault schedules `cutoff`.
