# A rebooted voter copied a damaged leader, and all nodes deleted a result (narrowed)

Found by a tester, which is a model. One bit of a job's ID flipped in the database of the leader of three voters. Another voter rebooted before the
next check. Within 10 s, all nodes had deleted the job's packs, and the only undamaged member was replaced.

**Cause.** The rebooted voter erased its directory and joined again. etcd's leader sends such a member its database file, so two equal copies confirmed each other.

**Fix.** Before a node erases its member, joins, or restarts a member that [may need a copy](damaged-follower-blocks-returning-voter.md), it compares the records of the leader with those of another voter.

| result | what the node does |
| --- | --- |
| A voter agrees, or fails its own checksums | It goes on. |
| The leader fails its checksums | It makes the leader hand over. |
| Two voters differ from the leader | It waits for the leader's own check. |
| One differs, and the node has a recent log | It keeps its database as the third witness. That log may be rolled back, so it must pass the start gate: the others report no leader, and one [yields](reboot-and-broken-link.md). |
| One differs, otherwise | It waits for another voter or the operator. |
| No two answer | It goes on, unless it saw a difference within the last minute. |

**Rejected.** Demanding a confirmation in the last case: a broken link or a blocked port would then prevent every join, and a quorum that needs the lagging voter would never form.
Waiting in the fourth case too: a damaged follower and one reboot would need the operator. Starting the old member beside a leader breaks Raft if its disk was rolled back.

**Still open.** A copy is unchecked if no third voter answers, which takes a second fault beside the damage and the lag. So is damage between the check and the copy.
etcd offers no way to refuse or inspect a snapshot.

**Cost.** A silent voter delays each join and each restart of a member by 1.5 s. A cluster of two with a damaged follower no longer grows by itself,
unless a checksum shows the damage. In the tester's script, requests failed for about 25 s.

**Test.** `test_damaged_leader.py`. The test of the open case is expected to fail.
