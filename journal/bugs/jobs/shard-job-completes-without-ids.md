# A shard job completed without its state IDs, and then deleted its input

**Found by** a reviewer who read the code, and reproduced by a tester; both are models. The stored IDs were lost after the first checkpoint. `wait` exited with 0, the records were freed, and `download` failed.

**Cause.** The IDs and the label table were read only before the first checkpoint. The result indexes and their manifest were never read before `complete`, and neither were the job's symbol names.

**Fix.** [Every output is read back](../../read-back.md) in the job's last step. Each epoch also reads the two tables at its start.

**Cost.** See that entry.

**Tests.** `test_job_computes_any_lost_segment_again` damages each computed segment in turn, at three points of a job. `test_job_does_not_complete_without_its_uploaded_tables`, and `ResultReadBackTest` for wrong indexes.
