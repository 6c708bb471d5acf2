# A row that began with a quoted line break was refused

- **Found by:** a tester, which is a model.
- **How it showed:** Exit code 2 for a valid file of Python's `csv` module.
- **Cause:** The line with only the opening quote was skipped as an empty row.
- **Fix:** A row is split, and so joined, before it is judged empty.
- **Test:** `test_csv_writer_is_read_in_any_column_order` in `test_text_columns.py`.
- **Cost:** None known.
