# With standard error closed, the log went into the result

- **Found by:** a tester, which is a model.
- **How it showed:** `minimize 2>&-` exited with 0, and its output ended with log lines.
- **Cause:** The output file got descriptor 2. In `download` and `node`, a socket or an eventfd did.
- **Fix:** `main` first opens /dev/null on each closed descriptor from 0 to 2. That of standard output is read-only, so writing to
  it still fails.
- **Test:** `test_no_file_gets_the_number_of_a_closed_stream` in `test_standard_streams.py`.
- **Cost:** None known.
