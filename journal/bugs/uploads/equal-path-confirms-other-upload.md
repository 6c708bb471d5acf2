# An upload from another machine confirmed a failed one with the same path

Found by a tester, which is a model. Every machine ran `upload JOB parts`, and the name returned the old result.

**Cause.** An upload that had failed before it knew its states was identified by the text of its paths.

**Fix.** It is identified by the host name and the absolute paths. Standard input identifies none.

**Cost.** A repetition from another machine or directory, or from standard input, is not recognized by its paths.

**Test.** `test_equal_path_in_another_directory_confirms_no_upload`.
