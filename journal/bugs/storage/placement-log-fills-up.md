# The placement log filled up

**Found by** a tester, which is a model, in the code.

**How it showed.** After about 52,000 long outages, the log reached etcd's limit, and no node could be added, removed or used again.

**Cause.** It recorded every outage, and nothing shortens it.

**Fix.** [Repeated outages are damped](../../placement-log-growth.md).

**Cost.** In a cluster with thousands of outages, the slots of a node that has often failed move later.

**Test.** `PlacementChangeTest.NodeThatKeepsFailingDoesNotFillTheLog` and `.DailyOutagesOfAThousandNodesDoNotFillTheLog`.
