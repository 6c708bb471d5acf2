# After a killed writer, AT&T text was read with other symbol numbers

- **Found by:** a tester, which is a model.
- **How it showed:** The writer of `a.att` was killed between its renames. `convert a.att.zst` then warned, numbered the symbols in sorted order instead of by its table, and exited with 0.
- **Cause:** Only a placeholder at the file's own table was an error. One at the sibling record, or at a sibling's table, counted as an unusable table, which AT&T text does not need.
- **Fix:** The reader checks the same paths that a repair does.
- **Test:** `test_killed_writer_keeps_the_symbol_numbers_of_a_sibling_in_att_text`, which failed on the old program.
- **Cost:** The sibling is unreadable until the killed command is repeated, as a binary or CSV sibling already was.
