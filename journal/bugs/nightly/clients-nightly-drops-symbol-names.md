# nightly.sh dropped the symbol names

- **Found by:** a tester, which is a model.
- **How it showed:** The input accepted `97 8364`, and the output `1 2`.
- **Cause:** The names were only in `./JOB.syms`, which the script did not pass to `download`.
- **Fix:** The job stores its names, and `download` applies them.
- **Test:** `test_result_has_the_symbol_names_of_the_input` in `test_nightly_runs.py`.
- **Cost:** None known.
