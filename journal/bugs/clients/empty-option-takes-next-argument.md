# `--option=` took the next argument as its value

- **Found by:** a tester, which is a model.
- **How it showed:** `--state-map= --json` wrote a file named `--json`.
- **Cause:** CLI11 treats `--option=` like `--option`, so the check for empty values never saw one.
- **Fix:** The guard character that protects brackets also follows such an argument. The command exits with 2.
- **Test:** `test_empty_option_values.py`.
- **Cost:** A flag with an empty value, such as `--json=`, is refused too.
