# Health checks passed without a majority of the members

Found by a tester, which is a model. With five of nine voters but of eleven members, no job was accepted. Yet `cluster wait` exited with 0, `/healthz` answered 200
and no alert fired. Five voters that were cut off advised removing the working majority.

**Cause.** Requests need a publication, but these checks asked only for etcd's quorum.

**Fix.** A node has a quorum only if it has also learned of a completed publication within two failure timeouts. That one test feeds `/healthz`, `connected` in the status and the metrics,
and so the existing alert. Such a node lists the others as `silent`, and says how many must return. It promises a rebuild only if a majority replies. `cluster wait` also makes a request that needs a publication.

Counting the leases instead would be wrong after a rebuild, when publications complete before most nodes have registered, and would miss full disks.

**Cost.** The status, `/healthz` and the metrics show the loss up to 8 s late, with the default timeout. `cluster wait` lists the jobs once.

**Test.** `test_five_voters_without_a_majority_of_the_members_give_no_answer`.
