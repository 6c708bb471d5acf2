# A removed node kept serving, with a revoked token

Found by a tester, which is a model. After a rotation the old token deleted a job through it, and the new token got 401.

**Cause.** Nothing on a node looked at its own removal.

**Fix.** A drained node answers 503 before it checks the token, remembers that in `run/`, and gives up its lease once it is no
voter.

**Cost.** A node that was down during its removal learns of it from its peers. Until then it has no quorum, and so executes no job
request.

**Test.** `test_removed_nodes_refuse_every_request_and_their_members_stop_cleanly`.
