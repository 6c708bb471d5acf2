# The job of a node from before a growth vanished without a report

Found by a tester, which is a model. A restored node completed a job alone. When the later voters returned, its etcd panicked, and it
rejoined without a report, or answered 503 without a reason.

**Cause.** Both histories have one cluster ID and generation. The high-water mark detects a loss only while the other history has the lower revision.
The rule for a later quorum needed a read from the member that had panicked.

**Fix.** Each registration writes a key with the node's ID and the time, and the state file names it. A node takes part in one history at a time, so
no other history has that key or a later one. The node checks each member for it, once in each Raft term, before it uses a reply. So it can
neither collect garbage nor erase its member on the word of another history. The rule for a later quorum falls back on the last view, and now stops the member.

That was not enough: the test hung in 2 of 10 runs. Both histories also had one Raft term, so the later leader appended to the forked log, and where etcd did not panic,
the member had the keys of both. So a member that restarts beside no intact one first raises its term by a random step of 64 to 4,095.

**Rejected.** A key for each process needs no clock, but grows for ever, because a restored state file may name any of them.

**Cost.** One key for each node, and one more read for each member and term. A node whose clock was rolled back with its disk has only the high-water mark.

**Test.** `test_job_of_a_node_from_before_the_growth_is_not_lost_silently`.
