# A label table was checked only against the parts of its own upload

Found by a tester, which is a model. A job completed with a label that its table lacks, and so gave no `.dfz` file.

**Cause.** Only a client sees labels and tables together, and one without `--label-table` had no table.

**Fix.** It fetches the job's table, and checks the parts that the job lacks. Stored parts are exempt, so that an upload that succeeded succeeds again.
Parts that precede the table stay unchecked: the nodes would have to decode tables and read the whole input at the seal. Such a result downloads as `.dfa`, and `convert` adds the right table.

**Cost.** An upload of parts without tables downloads the names and tables of its job, at most 16 MiB. Not timed.

**Test.** `test_label_table_is_checked_against_the_parts_of_other_uploads`, `test_result_stays_usable_if_a_later_label_table_lacks_a_label`; `test_label_table_is_checked_against_the_parts_of_earlier_uploads` is expected to fail.
