# An edited table or label file lost against that of a sibling

Found by a tester, which is a model. It was a regression of the [sibling record](../../sibling-record.md): the result was read with another's labels, with exit code 0.

**Cause.** If the record showed that the rows may come from a sibling, an own companion with an unknown hash was ignored.

**Fix.** Reading exits with 2. Preferring the edit would be wrong if it was made before the rows were replaced.

**Cost.** The user must remove the record in that case.

**Test.** `test_edited_table_is_never_passed_over_for_that_of_a_sibling`.
