# An output replaced an input table

Found by a tester, which is a model. `--byte-classes table.csv --output-label-table table.csv` exited with 0. The label file of an edge list also
replaced a label table.

**Cause.** The tables were not among the protected files.

**Fix.** `prepare_output_tables` protects them, and validates all paths itself. A label file replaces no table of another kind.

**Tests.** `tests/integration/cli/test_table_numbering.py`: `test_no_output_replaces_an_input_table`, `test_label_file_does_not_replace_a_rule_table`.
