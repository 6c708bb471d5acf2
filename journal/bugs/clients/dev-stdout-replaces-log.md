# `-o /dev/stdout` replaced the file of standard output

- **Found by:** a tester, which is a model.
- **How it showed:** The earlier lines of a log were gone.
- **Cause:** The link was resolved through `/proc/self/fd`, and its target replaced.
- **Fix:** Any name of descriptor 1 means `-`. That of another descriptor exits with 2.
- **Test:** `test_name_of_a_descriptor_does_not_replace_its_file` in `test_standard_streams.py`.
- **Cost:** `-o /dev/fd/3` is refused.
