# `cluster recover` during a rolling upgrade left out the running nodes

Suspected by a tester, which is a model.

**Cause.** Only nodes of the command's version answer it. It named the others as silent, and suggested `--accept-data-loss`, with which one upgraded node
started a second cluster of the new version beside the working one.

**Fix.** A node on standby refuses the request while nodes of the cluster's version hold leases.

**Cost.** None known. Without a working etcd, the command still switches the version, because the majority that an upgrade waits for may be gone.

**Test.** `test_upgraded_nodes_are_on_standby_until_the_last_old_node_stops`.
