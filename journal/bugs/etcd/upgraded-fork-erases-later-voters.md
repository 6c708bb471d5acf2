# A fork that was upgraded first erased the later voters of 0.4.0

**Symptom.** Once in CI: node 0 was restored from before a growth to three nodes, and upgraded alone. Nodes 1 and 2 then started, stalled for 60 s, and erased their
databases when node 0 rebuilt etcd with `record_count=0`. The job was gone.

**Cause.** Any history with stored records counted as the successor of one without. The only guard compared the revisions of the two voter lists, and did not apply after a rebuild.
In the failed run, node 0's member had the cluster ID, member ID and Raft term of the real one, so it appended the others' log to its own. That rewrote its voter list at a higher
revision, which nodes 1 and 2 adopted. They then refused their own members. The kept file `etcd-discarded.db` did not help: beside a cluster without jobs, it looked like a lagging
database whose jobs were deleted, and was removed.

| option | why not |
| --- | --- |
| raise the Raft term of a restored member, so that the logs do not merge | A fork that has merely run for longer, or has rebuilt etcd after a reboot, erases them too. |
| compare the voter list with the revision of the migration | A fork's revisions can be higher. The diverged survivor of 0.3.0 has higher ones too, and must join. |
| derive the node count from the 1,024 changes for each addition | It depends on `initial_hosts`, which the earliest configurations lack. |
| **record in the history how many node IDs it covers** | Chosen. A fork from before a growth lacks the ID of a later voter, whatever it has done since. |

**Fix.** `VoterList::get_required_id_count` is checked wherever a node takes something from another history: voter lists, etcd members, publications, member lists that a
coordinator learns, rebuilds, and the reports that make a rebooted voter leave. The first member list is written only if the voters are unchanged since it counted them; otherwise a
node that joined meanwhile would make all nodes refuse their own cluster. As a second line, a discarded database with a job from after the migration's revision counts as diverged.

That alone was not enough. The first run of the fix merged the logs again: node 0 became the coordinator of both histories, and stored a copy of the job under another ID. Its writes
are checked only against revisions, which can coincide. So the two etcd clusters must not meet: the fork rebuilds its etcd, which changes the cluster ID, and the later voters wait for that.
A fork that is stopped or cut off when the later voters start hears of them too late. So an etcd of an earlier release that has started without an intact voter is always rebuilt after
the migration. That costs an upgrade with a reboot of all machines one rebuild, like any power failure.

**Left open.** The logs can still merge if the fork has run under the earlier release, and the sides first meet after both have started. If the later voters are no quorum, they keep their databases and stay out, and `cluster status` reports a fork.

**Test.** `test_migrated_node_from_before_the_growth_erases_no_later_voter`. Before the fix, a higher revision of the fork's voter list, or a rebuild of the fork, lost the job in the one run of each.
