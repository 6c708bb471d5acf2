# `fully_redundant` did not survive a second third

**Found by** a tester, which is a model.

**How it showed.** Six of 18 nodes failed for good. After `fully_redundant`, the loss of six others destroyed a result.

**Cause.** A node that was down beyond the repair delay left the placement log like a removed one, so the tolerance was that
of 12 nodes.

**Fix.** A new event suspends such a node: it has no slots, but remains a member of the [loss
model](zone-not-respread.md). If the running nodes are within one tolerated loss, `fully_redundant` is false.

**Test.** `ToleranceTest` applies random joins, removals and outages, with and without zones, and enumerates the losses with
code of its own. It rejects the earlier layout. `RedundancyTest.SecondMinorityIsSurvivedWhileTheFirstStaysDown` reads the
data.

**Cost.** Disk: with 3 of 7 nodes down for long, each of the other four stores as much as a whole copy.
