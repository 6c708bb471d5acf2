# With 1,000 nodes, a rebuild stopped jobs for 114 s

Found by a tester, which is a model, and on real machines.

**Cause.** The rebuild waited five failure timeouts, which `cluster init` raises to 10 s for 1,000 hosts. Nodes then registered after 8 to 40 ms for each lower ID, also of nodes that were down,
while the voters and the coordinator [kept moving](../status/registering-nodes-count-as-down.md).

**Fix.** If most voters do not even report, the wait is at most 20 s, or two failure timeouts if that is more. Turns count only the nodes that will register.

**Cost.** A large cluster whose voters are all paused for 20 to 50 s now rebuilds etcd, as a small one does.

**Test.** `LargestClusterHasHalfAMinuteLeftForItsRebuild`.
