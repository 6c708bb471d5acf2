# A coordinator that resigned stayed in the running epoch

Found by the fault schedule `coordinator_without_relay`, which blocks the links between the coordinator and the voters. A job stood still for 27 s, and in some
runs for over the limit of 30 s.

**Cause.** The coordinator needs 8 s to detect silent workers, and 6 s for each round of probes. It then resigned, and left the epoch as it was. Its successor
reached all nodes, and needed 8 s to detect the broken links and 4 s to survey them.

**Fix.** Before it resigns, the coordinator replaces an epoch in which it computes by one on the other healthy nodes, if the job fits them. The survivors keep
their shards. In three runs, that epoch began 14 s after the fault.

**Rejected.** Stalling the job would drop all shards. A flag in the resigned node's reports would not reach a successor that is cut off from it.

**Cost.** The new epoch is not probed. If the silent nodes were at fault, the job continues without a healthy node, and has one more recovery.

**Test.** `test_coordinator_that_resigns_leaves_the_running_epoch`, and the schedule.
