# A shard job was reported as lost although all its records were intact

**Found by** a fault schedule that deletes the checkpoint packs of all nodes, run with shard files. The job stalled for good with
`some of the input is lost`, where a job of parts recomputes.

**Cause.** The grouped rows have the retention of logs, but the audit counted them as irreplaceable, and nothing but a failed verification grouped the records again.

**Fix.** The audit of an unfinished job treats all that the grouping wrote as a checkpoint. When such a job discards a checkpoint, it groups its records again.

It could instead try its fallback checkpoints first, and group again only when none is left. That takes a second new attempt whenever the rows are the loss, and
they share their packs with the logs. A loss beyond the tolerance is too rare for the difference to matter.

**Test.** `test_job_groups_its_shard_files_again_if_their_rows_are_lost`, which failed in both cases before.
