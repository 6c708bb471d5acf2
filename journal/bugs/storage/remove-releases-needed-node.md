# `cluster remove` released a node that was down with the only copy

**Found by** a tester, which is a model.

**How it showed.** A node was down for seconds while its data moved. `cluster remove` exited with 0, and the result was
`lost`. A second tester found the same as operator-remove-returns-before-data-moved.

**Cause.** "Drained" meant that no repair pass had anything left that it could do. A pass ignores unhealthy peers, and counts
a fragment without sources as done. The audit took every removed node that was down for gone.

**Fix.** The finished passes are now only the first condition. `NodeDrainer` then lists the segments of every job,
checkpoints included, and asks their holders. Each must have the removed nodes' fragments on running members and survive a
tolerated loss, or have every fragment that the placement assigns. A removed node counts as able to return until it is
drained. `--accept-data-loss` ends the wait. Segments that nothing refers to yet, such as those of an unfinished part, and
those inside saved verification progress, are covered by the passes alone: a node reports no finished pass while it has a
write with an older placement, and notifies the new holders of such writes.

**Test.** `test_node_removal.py`, `RedundancyTest.DataOfARemovedNodeIsUnreachableUntilItIsDrained`.

**Cost.** An unreachable job holds up every removal, also that of a node which has none of its data. The key that marks a
removed node now has a value.

**What did not work.** Considered and dropped: waiting until no fragment is unrecoverable. The remains of an interrupted
write look the same, and would block the removal of a dead node for good.
