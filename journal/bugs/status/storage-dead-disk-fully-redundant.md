# A node with a dead disk stayed healthy

**Found by** a tester, which is a model.

**How it showed.** An idle node whose disk failed every operation stayed a healthy voter, and the cluster `fully_redundant`.

**Cause.** Nothing touched the disk between daily scrubs.

**Fix.** `DiskProbe` sets the times of the node's directories and syncs them every 5 s, which needs no free space. An error,
or 20 s without any completed write, makes `fully_redundant` false and is named in `problems`. 7 s later `DiskMonitor` gives
up the lease, provided that enough other nodes report working disks. The node returns if that leaves a job unreachable.

**Test.** `RedundancyTest.FailingDiskOfAnIdleNodeIsReported`, the schedule `failing_disks`.

**Cost.** Three directory syncs every 5 s on each node.
