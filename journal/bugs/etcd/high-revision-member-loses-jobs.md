# One damaged etcd member accepted jobs that the cluster never had

Found by a tester, which is a model. After one flipped bit a member was 2^20 revisions ahead. Jobs accepted through it were lost,
it was never replaced, and intact nodes saved its revision and disabled themselves.

**Cause.** Each member evaluates a transaction on its own database, and the client took one reply for the cluster's. The damage
check asked the others for a revision that they never reach.

**Fix.** From three voters on, `EtcdClient` confirms every transaction, range read and watch event on a second member. A write
must be in that member's history at the same revision. A read is repeated there linearizably; if the two differ, the first member
must have the later result in its history. Only confirmed revisions raise the saved mark. The damage check also brackets the
member's revision between two reads of another, so it works in both directions. A member may answer before its check, but its
answer alone never counts.

**Rejected.** Confirming a read in the second member's history: that also confirms a member that has missed a write. Confirming
only acceptances: refusals and the mirror have the same cause. Neither was built.

**Cost.** One more round trip, without a disk write, for each call, and twice the bytes of each read; not measured. A node must
reach two members. Registrations and lease renewals are not confirmed, so that large clusters start as before.

A node that reaches only one member lets its lease expire, or it would keep a role that it cannot fill (schedule
`coordinator_with_one_voter`).

**Test.** `test_damaged_member_changes_no_answer`, with five kinds of damage.
