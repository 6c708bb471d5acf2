# submit replaced a user's JOB.syms, and download removed the job's

Found by a tester, which is a model. `submit rules rules.att` overwrote the OpenFst table `rules.syms`.

**Cause.** Nothing told a job's table from a user's, or from the stale companion of an output.

**Fix.** A hidden marker holds the SHA-256 of the table that was written. Only a table that matches its marker is replaced by an upload, and
no output replaces one. A mark inside the table was rejected, because it would survive a user's edits.

**Cost.** One hidden file beside each job's table.

**Tests.** `test_table_of_a_user_is_kept`; `test_output_named_like_the_job_keeps_its_table`.
