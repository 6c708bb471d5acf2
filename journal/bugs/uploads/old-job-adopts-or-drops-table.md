# A job of 0.3.0 adopted any table, or dropped it

Found by a tester, which is a model. With its input, `submit --label-table` gave a complete job that table, and the original command then locked the result. With a digest, the command exited with 0, and the job had no table.

**Cause.** Such a job may have had symbol names that it did not store, so it adopted any hash, and passed any expected one. Since 0.5.0 the hash also covers the tables.

**Fix.** The node refuses content with tables for such a job, and any expected hash that the job lacks. The client refuses tables before it uploads, and compares `--symbol-table` with `JOB.syms`, or exits with 2.
A command without names passes also after the job has adopted some.

**Cost.** `submit --symbol-table` without inputs exits with 2 for such a job, unless `JOB.syms` exists.

**Test.** `test_job_of_release_0_3_0_neither_adopts_nor_ignores_a_table`.
