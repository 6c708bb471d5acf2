# After a repeated installation, an old snapshot of one data disk served alone

Found by a tester, which is a model. It denied a complete job, and accepted one that was then lost.

**Cause.** The installation replaced the node's record of the voters by the operator's copy, which has none.

**Fix.** Without that record, a node also waits for the added nodes among its seeds.

**Cost.** The node also waits for an added node that is gone, until the operator [confirms the restore](restore-waits-for-removed-node.md).

**Test.** `test_reinstalled_node_with_an_old_disk_waits_for_the_added_nodes`.
