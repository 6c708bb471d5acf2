# nightly.sh discarded the output `-`

- **Found by:** a tester, which is a model.
- **How it showed:** It deleted the job, and exited with 0.
- **Cause:** It sends the standard output of `download` to /dev/null.
- **Fix:** It exits with 2 for an OUTPUT that is no file, before the upload.
- **Test:** `test_standard_output_is_refused_before_the_upload` in `test_nightly_runs.py`.
- **Cost:** None known.
