# Commands exited with 0 without their report

- **Found by:** a tester, which is a model.
- **How it showed:** `info --json > FILE` on a full disk left an empty file.
- **Cause:** The buffer was flushed by `exit`, which ignores errors.
- **Fix:** `main` flushes and checks standard output, and exits with 1, or 3 for `verify`.
- **Test:** `test_exit_code_with_a_failing_stream` in `test_standard_streams.py`.
- **Cost:** A command with a report also fails under `>&-`.
