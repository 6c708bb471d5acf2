# A run that was refused for its table later replaced a newer result

Found by a tester, which is a model, in the fix of [the corrected table](corrected-table-keeps-old-position.md).

**Cause.** A missing table ended the script before it had recorded the attempt. With a digest of 16 digits, any change of a refused run's table files began a new run.

**Fix.** The files are checked after the record is written. Other table files begin a new run only while no later run with other rows has begun to download.

**Cost.** To publish a corrected table after such a run, pass another `JOB`.

**Test.** `test_run_with_a_refused_table_replaces_no_later_result`.
