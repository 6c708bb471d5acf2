# The input `[a.dfa]` was read as `a.dfa`

- **Found by:** a tester, which is a model.
- **How it showed:** Another file was minimized. An empty `--state-map` or `--report` wrote nothing, with exit code 0.
- **Cause:** CLI11 reads brackets as a list, and an empty path meant no file.
- **Fix:** `parse_arguments` hides the closing bracket from CLI11, and refuses an empty option value.
- **Test:** `test_arguments_are_literal` in `test_text_columns.py`.
- **Cost:** None known.
- **Other options:** CLI11 2.1 has no switch for it: `allow_extra_args(false)` also ends a list of positional arguments after the
  first.
