# nightly.sh refused a correction that changed only a table

- **Found by:** a tester, which is a model.
- **How it showed:** The correction exited with 2, and then so did the first input.
- **Cause:** The job name and the record had only the digest of the rows.
- **Fix:** Both have the full digest, which the script completes with `info --tables`.
- **Test:** `test_correction_may_change_only_the_symbol_names` in `test_nightly_runs.py`.
- **Cost:** A text input is parsed once more. The default name of an input with tables is 16 digits longer.
