# A table that was corrected long ago made a later night fail

Found by a tester, which is a model, in the fix of [the refused table](refused-table-loses-position.md). A later run with the same rows exited with 1, and left the old rules in `OUTPUT`.

**Cause.** The corrected command is a new run, and nothing removed the record of the refused one. Once other rows were published, the next run with the first rows resumed that record.

**Fix.** A success also removes the records of earlier runs with the same rows and `JOB` that were refused for their input or tables, unless an attempt holds them.

**Cost.** None.

**Test.** `test_corrected_table_does_not_block_a_later_run_with_its_rows`.
