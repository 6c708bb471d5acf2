# The documented recovery deleted the only labels

- **Found by:** a tester, which is a model.
- **How it showed:** A killed `minimize a.csv -o a.csv` could not be repeated, and the documents said to remove the hidden files.
- **Cause:** Its input was the placeholder, which named only the old labels.
- **Fix:** Both versions are kept, and the error says which to rename. The documents say to remove hidden files only after a
  success.
- **Test:** `test_input_that_is_replaced_in_place_can_be_repaired` in `test_output_groups.py`.
- **Cost:** The repair is one manual rename: repeating the command alone still exits with 2.
