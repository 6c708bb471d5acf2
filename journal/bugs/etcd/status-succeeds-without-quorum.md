# `cluster status` succeeded after the quorum was lost

Found by a tester, which is a model. It showed killed nodes as healthy.

**Cause.** Cached replies stood in for the check of the quorum.

**Fix.** A status uses only a poll that began after its request, and both it and `/metrics` always confirm the quorum.

**Cost.** One Raft entry for each request. Polls are at least 1 ms per node apart.

**Test.** `test_status_uses_no_replies_from_before_its_request` and `test_metrics_confirm_the_quorum`.
