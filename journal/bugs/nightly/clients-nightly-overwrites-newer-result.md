# An earlier run of nightly.sh replaced a later result

- **Found by:** a tester, which is a model.
- **How it showed:** The run that waited for a slow uploader ended last, and both exited with 0.
- **Cause:** Runs did not know of each other.
- **Fix:** Each run takes a number from `OUTPUT.runs`, and keeps it when it is resumed. It downloads under `OUTPUT.lock`, and
  exits with 1 if a higher number has begun to. No clock takes part.
- **Test:** `test_earlier_run_does_not_replace_a_later_result` in `test_nightly_runs.py`.
- **Cost:** Two small files beside the output.
- **Other options:** A lock for the whole run would make the corrected input wait six hours for a stuck one, and does not order
  its waiters.
  The first version took the number after it had selected the job, so an outage could reverse two runs.
