# A node of an abandoned recovery stopped the recovered cluster

Found by a tester, which is a model. Generations from the clock had introduced it.

**Cause.** They are distinct but not ordered, and a node adopted any list of voters with a higher one.

**Fix.** A node of a recovered cluster ignores the lists of other generations while it is connected or has etcd data. Otherwise
it adopts them even if they are lower, or the abandoned survivor would never find the cluster.

**Cost.** None, because the procedure deletes the etcd data of all nodes but the survivor.

**Test.** `test_recoveries_from_two_survivors_share_no_revision`.

The [time of the last use](abandoned-recovery-overrides-majority.md) has since replaced this rule.
