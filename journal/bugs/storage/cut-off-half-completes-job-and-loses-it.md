# A cut-off half completed a job, and a rebuild kept the record without its data

**Found by** a tester, which is a model.

**How it showed.** 21 of 42 nodes, with five voters, were cut off during a job. All but one returned empty. The job was `complete`, and its result `lost`.

**Cause.** The [probe that confirms an outage](../../majority-side-writes.md) needed `(members + 1) / 2` replies, which is half of an even cluster.
So each half confirmed the outage of the other. A confirmation also lasted for 10 s after the writer's side had shrunk, so a minority
that was cut off in two steps wrote among itself.

**Fix.** A probe needs replies from more than half of the members. Its confirmation is revoked once too few of the nodes that it called are still usable.
The publications, rebuilds and voter counts already needed more than half. A half of up to 30 nodes can still store a segment, but only with a copy on each of its nodes, which no tolerated loss destroys.

**Cost.** With exactly a tolerated minority down and not yet suspended, writes wait while one more node is backlogged or full. Not timed: a healthy cluster has no confirmation to check.

**What remains.** A writer learns of the second step from a failed or stalled call, or from a lost lease. Until then, a write can reach its quorum without the newly lost nodes, as it could have just before.

**Test.** `LargeClusterTest.ExactHalfCompletesNoWrite` and `.SideThatIsCutOffInTwoStepsCompletesNoWrite`, and the halves of `PromisedLossTest.OnlyTheMajorityWritesDuringAPartition`.
