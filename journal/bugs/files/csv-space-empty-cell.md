# An empty cell shifted the columns of space-separated text

- **Found by:** a tester, which is a model.
- **How it showed:** All labels became 0, and the result had one state.
- **Cause:** Rows were split at runs of spaces, and a short row was accepted.
- **Fix:** `SpaceColumns` splits at single spaces, with quotes, if that matches the header. It takes a run for padding only if no
  cell is missing, the gaps are those of the header, or each cell is below its name. Other rows exit with 2.
- **Test:** `test_csv_writer_is_read_in_any_column_order` in `test_text_columns.py`.
- **Cost:** An unevenly padded row with free text or an omitted last cell is refused.
- **Other options:** The first version dropped trailing empty fields before it counted, and refused valid rows. The test of all
  column orders showed it.
