# With 1,000 nodes, a rebuild stopped jobs for 114 s

Found by a tester, which is a model, and on real machines.

**Cause.** The rebuild waited five failure timeouts, which `cluster init` raises to 10 s for 1,000 hosts. Nodes then registered after 8 to 40 ms for each lower ID, also of nodes that were down,
while the voters and the coordinator [kept moving](../status/registering-nodes-count-as-down.md).

**Fix.** If most voters do not even report, the wait is at most 20 s, or two failure timeouts if that is more. Turns count only the nodes that will register.

The first publication took 17 s, in which the coordinator did not even answer itself. It was the only voter, and encoded and sent its whole mirror to each of 900 nodes, which asked again
after 3.5 s. That cause is from the code and the log, and not measured. A relay now compresses each reply once for all nodes: the records of 1,000 nodes take 15 kB instead of 287 kB.

**Cost.** A large cluster whose voters are all paused for 20 to 50 s now rebuilds etcd, as a small one does.

**Test.** `LargestClusterHasHalfAMinuteLeftForItsRebuild`, `SnapshotOfTheLargestClusterTakesFewBytesPerNode`.
