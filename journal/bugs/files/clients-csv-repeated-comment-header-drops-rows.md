# Rows before a repeated header were skipped as a title

- **Found by:** a tester, which is a model.
- **How it showed:** Concatenated NumPy files silently lost their highest symbol.
- **Cause:** The search for the header recognized only rows of plain digits.
- **Fix:** The search ends at the first line after a header that is no comment. The row parser itself then checks that no skipped
  line is a valid row.
- **Test:** `test_no_row_is_skipped_as_a_title` in `test_text_columns.py`.
- **Cost:** None known.
