# Rule tables were refused in forms that edge lists accept

Found by a tester, which is a model. The row index of pandas, `7.0`, semicolons and title lines each gave exit code 2.

**Cause.** The tables had a parser of their own.

**Fix.** It is deleted. `CsvParser` takes the columns from a schema.

**Tests.** `tests/integration/cli/test_table_numbering.py`: `test_exported_tables_equal_clean_ones`.
