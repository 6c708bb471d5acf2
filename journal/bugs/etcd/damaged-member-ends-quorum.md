# A damaged etcd member stopped although the quorum needed it

Found by a tester, which is a model. With two of five voters down, the cluster stalled, and the status omitted the damage. Nothing was lost.

**Cause.** The node did not ask whether the others had a quorum.

**Fix.** The member runs until they have one. Its Raft log is intact, and two other members confirm each answer. It hands over the leadership,
because a leader can send its database as a snapshot. The status names it, and `cluster recover` refuses it.

**Cost.** A member with a damaged database votes until the others have a quorum.

**Test.** `test_damaged_member_votes_while_the_quorum_needs_it`.
