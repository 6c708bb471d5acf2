# A failing standard error aborted every client command

- **Found by:** a tester, which is a model.
- **How it showed:** SIGABRT at the first progress line, with a full log disk or a closed pipe.
- **Cause:** `fmt::print` throws on a failed write, also in the handler of `main`.
- **Fix:** `main` replaces the stream `stderr` by one that drops what it cannot write. That covers every caller.
- **Test:** `test_exit_code_with_a_failing_stream` in `test_standard_streams.py`.
- **Cost:** None known.
