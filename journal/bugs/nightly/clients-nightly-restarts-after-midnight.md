# nightly.sh started again after midnight

- **Found by:** a tester, which is a model.
- **How it showed:** The same command uploaded a second job.
- **Cause:** The default name has the date.
- **Fix:** Without JOB, it takes a dated job of this digest that has not ended, or that is complete and belongs to an
  interrupted run.
- **Test:** `test_run_resumes_after_midnight` in `test_nightly_runs.py`.
- **Cost:** None known.
- **Other options:** Taking any complete job of the digest would skip the night of an unchanged input, and fire the alert for 26
  hours without a success.
