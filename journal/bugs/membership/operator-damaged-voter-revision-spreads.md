# A damaged revision of the list of voters spread to all nodes

Found by a tester, which is a model. They ignored all later changes of the voters.

**Cause.** The highest revision won, even against etcd.

**Fix.** Besides the checksum, a connected node adopts a peer's list only after a recovery, and replaces a list whose revision
etcd has not reached.

**Cost.** None in normal operation.

**Test.** `test_damaged_state_files_neither_stop_a_node_nor_spread`.
