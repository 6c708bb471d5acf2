# A run that was repeated after midnight replaced a later result

- **Found by:** a tester, which is a model.
- **How it showed:** It uploaded a new job, and counted as the latest run.
- **Cause:** Only the last run in `OUTPUT.runs` was resumed.
- **Fix:** Any interrupted run whose job still exists is resumed, with its number.
- **Test:** `test_run_that_resumes_after_midnight_stays_the_earlier_one` in `test_nightly_runs.py`.
- **Cost:** A deliberate return to the input of such a run needs an explicit JOB, as the error says.
