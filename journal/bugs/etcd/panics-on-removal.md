# etcd panicked when its member was removed

Found by a tester, which is a model. The log of the removed node had a stack trace.

**Cause.** etcd 3.4 looks itself up in the member list for each request.

**Fix.** Clients first move away from a departing voter. Its node then stops the member if the other live voters are a quorum of
the present membership, and otherwise stops calling it. The member restarts if the coordinator stops asking.

**Cost.** About a second for each removal.

**Test.** `test_removed_nodes_refuse_every_request_and_their_members_stop_cleanly`. The panic is a race, so the test does not
always show it.
