# `verify` passed a `.dfz` file with other tables than its input

Found by a reviewer and a tester, which are models. An output passed without the label table of its input, or with byte classes where each byte of a
`.dfz` input was its own symbol.

**Cause.** `verify` had no table options, and skipped a table that either side lacked.

**Fix.** It takes both options, a missing table is a fault, and a `.dfz` input of 256 symbols has the identity as its classes. It warns of a table
that it has nothing to compare with.

**Tests.** `tests/integration/cli/test_table_numbering.py`: `test_verify_compares_a_compact_file_with_the_given_tables`,
`test_verify_takes_256_symbols_of_a_compact_input_for_bytes`.
