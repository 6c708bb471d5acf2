# `diff` applied one table of byte classes to two alphabets

Found by a tester, which is a model. A rule changed from `ab` to `ac`, and `diff` found no change. The example of the reference gave one table to two
nights.

**Cause.** Each text numbers the names that it has, and nothing compared them.

**Fix.** `require_common_numbering` refuses a common table if the names differ, or the counts of unnamed symbols. Equal counts of unnamed symbols
remain undetectable, so the example now compares `.dfz` files.

**Tests.** `tests/integration/cli/test_table_numbering.py`: `test_diff_gives_one_table_only_to_one_alphabet`,
`test_diff_gives_one_table_only_to_one_symbol_count`.
