# `start=True` in a directory name was ignored

- **Found by:** a tester, which is a model.
- **How it showed:** State 0 became the start state.
- **Cause:** The value was compared with `1` and `true` only.
- **Fix:** The value is no longer interpreted: a label file without a `start` column is refused below any `start=` directory,
  unless that is a date.
- **Test:** `test_start_in_a_directory_name_is_never_ignored` in `test_text_columns.py`.
- **Cost:** None known.
- **Other options:** Parsing the value like a cell would still ignore `start=yes`.
