# With a fixed JOB, one timeout of nightly.sh refused all later inputs

- **Found by:** a tester, which is a model.
- **How it showed:** Each exited with 2 until the job was deleted.
- **Cause:** A run replaced only unsealed jobs.
- **Fix:** It also replaces a sealed job whose ID is in the record of an earlier run that has no live attempt. It leaves a job that it did not upload, which it could not restore.
- **Test:** `test_later_input_replaces_the_sealed_job_of_an_abandoned_run` in `test_nightly_runs.py`.
- **Cost:** The abandoned job ends unfinished.
