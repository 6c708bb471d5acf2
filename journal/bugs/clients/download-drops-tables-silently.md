# download dropped a job's rule IDs without a warning

Found by a tester, which is a model. A job of shard files was downloaded as a `.dfa` file and deleted. Its labels meant nothing without the label table.

**Cause.** `download` lacked the warnings of `minimize` and `convert`.

**Fix.** It warns of a label table or byte classes that no output keeps, and names the option.

**Cost.** None.

**Test.** `test_download_warns_of_a_table_that_it_drops`.
