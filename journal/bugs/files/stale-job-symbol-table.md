# Other names for a job were accepted with --symbol-table

Found by a tester, which is a model. A job with the names `a b` took the input `x y`, and a stale table survived.

**Cause.** The local table was compared only if the reader had numbered the names itself.

**Fix.** That of [the same bug](clients-stale-job-symbol-table.md): the node compares the names, wherever they came from.

**Cost.** None beyond that of the linked fix.

**Tests.** `test_equal_rows_with_other_names_are_refused`; `test_table_of_a_deleted_job_never_names_a_later_one`.
