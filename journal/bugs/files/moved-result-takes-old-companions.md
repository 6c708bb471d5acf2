# A decompressed result took the old companions after `mv`, `cp` or `chmod`

Found by a tester, which is a model. Reading it exited with 0, and gave the rows of one result with the labels or names of another.

**Cause.** Only change times showed that a sibling had replaced the file.

**Fix.** The [sibling record](../../sibling-record.md) finds the companions by content.

**Cost.** That of the record: one more file, and one more read of each sibling, where their companions differ.

**Test.** `test_result_that_was_decompressed_onto_another_keeps_its_companions`.
