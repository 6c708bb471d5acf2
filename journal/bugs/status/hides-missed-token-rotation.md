# The status did not name a node that missed a token rotation

Found by a tester, which is a model. A node that was down during a rotation accepted the old token, while the status showed no problem.

**Cause.** Each node reads its tokens from its own `node.toml`, and nothing compared them.

**Fix.** The status that nodes exchange has 64 bits of a SHA-256 of both token lists. `problems` names the nodes whose digest differs from that of the
answering node. Clients never see the digest.

**Rejected.** Making such a node refuse its token. Nothing tells which file is newer, and in a rotation in progress the first edited node
is the minority. So a node still accepts what its own file says, until the operator edits it, as the procedure requires.

**Cost.** Eight bytes in a message between nodes of one release. The problem also shows while a rotation is in progress.

**Test.** `test_status_names_a_node_that_missed_a_token_rotation`.
