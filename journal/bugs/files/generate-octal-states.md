# Zero-padded options were octal

- **Found by:** a tester, which is a model.
- **How it showed:** `--states 0100` gave 64 states.
- **Cause:** CLI11 converts with base 0.
- **Fix:** `parse_arguments` removes leading zeros from every integer option of every command, and refuses an empty value, which was 0.
- **Test:** `test_options_are_decimal` in `test_text_columns.py`.
- **Cost:** None known.
