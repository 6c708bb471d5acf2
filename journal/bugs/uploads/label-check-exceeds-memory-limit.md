# The check of a label table took nodes far beyond their memory limit

Found by a tester, which is a model, in the fix of [the unchecked uploads](label-table-misses-other-uploads.md). A table of a million labels, stored in 1.7 MB, took nodes of 128 MiB to 200 MiB.

**Cause.** Each node that took part decoded the whole table, with all rule IDs.

**Fix.** The table stays compressed, and is read as a stream. For each segment, a node collects the distinct labels, and removes those of the stream. The same case peaks at 53 MiB.
Keeping the table's labels or their ranges was rejected: a table with gaps compresses as well as one without, and can have 89 million labels.

**Cost.** The labels, but not the rule IDs, are decompressed once for each segment that is checked. Not timed. Only the node that serves the request verifies the table's hash.

**Test.** `test_check_of_a_large_label_table_stays_within_the_limit`, `JobTablesTest`.
