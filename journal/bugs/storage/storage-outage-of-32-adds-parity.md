# In a cluster of 32, one reboot enlarged all data by 44% for good

**Found by** a tester, which is a model.

**How it showed.** One of 32 nodes was down for 40 s. The result took 1.44 times its space until it was deleted.

**Cause.** The node was retired, and 31 members tolerate any minority, so both stripes got 7 further slots. No slot was ever dropped.

**Fix.** Unnecessary slots are [released](../../stripes-by-worst-loss.md), and their fragments freed once the required ones are confirmed.
That also frees what earlier releases have added.

**Cost.** The parity is still written while the node is retired, because `fully_redundant` then promises any minority.

**Test.** `ReleasedSlotTest.SingleOutagesLeaveNoFragmentsBehind`, `LargeClusterTest.ParityOfARetirementIsFreedAfterTheReturn`.
