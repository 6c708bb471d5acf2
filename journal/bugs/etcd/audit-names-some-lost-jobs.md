# The audit named only some of the lost jobs

**Found by** CI, where `test_lost_jobs_are_named_until_they_are_deleted` failed once.

**How it showed.** All nodes restarted with empty disks, and the first `unreadable_jobs` lacked one of two jobs. With 16 jobs, and nine clusters on three cores, 2 of 18 runs showed it.

**Cause.** The jobs are surveyed in turn, and the last node registered during the pass. The record had the earlier jobs as `unreachable`, and the later ones as `lost`.
Readers omit `unreachable` once all nodes are up, so until the next pass the earlier jobs looked intact. A holder that is silent for a part of a pass has the same effect.

**Fix.** A record with a new verdict is published once two passes agree, or after five. Discarding each pass during which the membership changed would miss the silent holder,
and a flapping node could suppress all verdicts.

**Test.** `test_jobs_are_reported_together_if_a_node_returns_during_the_audit`.

**Cost.** A job is reported as unreadable one pass and 0.5 s later. It is cleared as soon as before.

**Same kind.** A removal that had waited for a mount could return before the audit had cleared `lost`, so that a download right after it would be refused. This was found by reading. It now waits for that.
