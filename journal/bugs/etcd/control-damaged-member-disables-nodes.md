# One damaged etcd member disabled intact nodes

Found by a tester, which is a model. They logged `etcd has lost writes`, and answered 503 until a restart.

**Cause.** One reply below the high-water mark counted as proof that the cluster had lost writes.

**Fix.** Such a reply only abandons its member. The node disables itself only if no member that answers has reached the mark, and
a second one has not or there are fewer than three voters.

At first the suspected member alone was asked for the number of voters. A tester disabled a node with a member from before the
growth, so the node's own list must now agree.

**Cost.** None in normal operation.

**Test.** `test_damaged_member_changes_no_answer[job_id]` and `[job_revision]`.
