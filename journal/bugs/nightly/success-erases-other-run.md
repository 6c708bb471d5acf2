# A run of nightly.sh erased the record of another

- **Found by:** a tester, which is a model.
- **How it showed:** A killed run was repeated after a manual run of its input and a run of a newer one, and published the older result.
- **Cause:** A success also removed the record of the default `JOB`, so that it would not block its input for good.
- **Fix:** No run changes the record of another. `published` has the digest of the last download, and an earlier run of that same input may pass.
- **Test:** the seeded sequences, and `test_run_whose_job_was_deleted_keeps_its_order_on_another_day` in `test_nightly_runs.py`.
- **Cost:** None known.
