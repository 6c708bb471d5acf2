# `--symbol-table` exchanged the stored names of a part

Found by a tester, which is a model. With the same names in another order, the automaton for `ab` became that for `ba`.

**Cause.** With the option, the table beside a part was not read.

**Fix.** It is read, and a name that the option numbers differently is an error. Other names still replace the stored ones, which is how a user
renames symbols.

**Tests.** `tests/integration/cli/test_table_numbering.py`: `test_symbol_table_renames_stored_names_but_does_not_exchange_them`.
