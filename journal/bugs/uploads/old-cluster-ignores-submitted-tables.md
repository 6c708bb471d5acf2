# A cluster of 0.4.0 accepted a job with other names or tables

Found by two testers, which are models. During an upgrade, `submit --expect-input-digest` with tonight's `--label-table` or `--symbol-table` exited with 0, and the download had those of the earlier input.

**Cause.** The client left the comparison to the node, and 0.4.0 ignores that parameter. It also sealed any job whose ID the request had.

**Fix.** The client learns the cluster's `protocol_version`. For 0.4.0 it applies the node's comparison itself, before and after the seal, and requires a digest. What an older cluster cannot check exits with 2.

**Cost.** Two more requests for a cluster of 0.4.0.

**Test.** `test_client_compares_the_tables_for_a_cluster_of_release_0_4_0`.
