# `--symbol-table` turned a literal `@_SPACE_@` of foma into a space

Found by a tester, which is a model. `minimize` wrote a space, and a repeated `submit` with the job's own table was refused as another input.

**Cause.** The reader kept the table's decoded name instead of the file's spelling.

**Fix.** The file's spelling wins in that dialect, and a file with both spellings is refused, as it is without a table. It costs nothing else.

**Test.** `test_symbol_table_keeps_the_literal_escape_of_a_foma_file`.
