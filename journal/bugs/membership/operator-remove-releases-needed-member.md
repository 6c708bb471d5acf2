# `cluster remove` released a node that the majority still needed

Found by a tester, which is a model. With five of 11 nodes down, the removal of a running node returned. Once that node stopped, every request failed.

**Cause.** The member list keeps a removed node while the others have no running majority. The drain checked fragments and etcd members, but not that list.

**Fix.** A node is drained only after the publication of a completed list without it. That also holds with `--accept-data-loss`.

**Cost.** Such a removal waits until a node returns or is retired.

**Test.** `test_removal_waits_while_the_majority_needs_the_node`.
