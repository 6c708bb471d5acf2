# A result without names took those of a deleted sibling

Found by a tester, which is a model. Reading it exited with 0.

**Cause.** The table that the sibling left looked like that of a file which was compressed in place.

**Fix.** When one of two siblings has a table, the other gets an empty one. Another tester showed that this took the names from a compressed copy of the replaced output, which now gets a copy of its table (`test_repeated_command_keeps_the_names_of_a_compressed_copy`). The [sibling record](../../sibling-record.md) has since replaced the empty tables.

**Cost.** That of the record: one more file, and one more read of each sibling, where their companions differ.

**Test.** `test_result_without_names_takes_none_from_a_deleted_sibling`.
