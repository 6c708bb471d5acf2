# A result without names took those of a deleted sibling

Found by a tester, which is a model. Reading it exited with 0.

**Cause.** The table that the sibling left looked like that of a file which was compressed in place.

**Fix.** When one of two siblings has a table, the other gets an empty one.

**Test.** `test_result_without_names_takes_none_from_a_deleted_sibling`.
