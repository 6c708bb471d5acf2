# `dfamin_down_nodes` omitted nodes that never started

A lead of a tester, which is a model. With two of ten nodes never started, the metric did not count both.

**Cause.** It counted the membership, which has absent initial voters, but no other node before its first registration.

**Fix.** It counts the nodes that the status lists.

**Cost.** `DfaminNodesDown` fires if an added node is not started within ten minutes.

**Test.** `test_status_lists_nodes_that_never_started_until_they_are_removed`.
