# A corrected table kept the position of the invalid one

Found by a tester, which is a model, in the rewritten script. An older run then replaced the corrected result.

**Cause.** Without a table digest, the record of the refused run stood for any tables.

**Fix.** The record of an invalid input is named by a hash of its table files, and only a run with the same files resumes it. A table inside an
invalid `.dfz` input still stands for any.

**Tests.** `test_correction_of_an_invalid_table_is_a_new_run`.
