# A late mount hid acknowledged fragments

**Found by** a tester, which is a model.

**How it showed.** Two nodes ran on the mount points of their data disks. After the mount they had no packs, and reported
`fully_redundant`.

**Cause.** The directory was listed only at start.

**Fix.** The [index follows the directory](missing-pack-counts-as-present.md). If the whole data directory is
replaced, the node exits: its etcd member and its lock are in the old one, and the new one may belong to another node.

**Test.** `PackDamageTest.RefreshFollowsAReplacedDirectory`, `test_node_exits_when_its_data_directory_is_replaced`.

**Cost.** Without a supervisor, the operator must start that node again.
