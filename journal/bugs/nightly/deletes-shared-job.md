# nightly.sh deleted a shared job that another run needed

- **Found by:** a tester, which is a model.
- **How it showed:** The slower of two runs with the `JOB` `rules-DIGEST` got no output.
- **Cause:** The clean-up deleted every undated job at once.
- **Fix:** A shared job is deleted by age, by a later run with the same prefix.
- **Test:** `test_shared_job_is_deleted_only_by_age` in `test_nightly_runs.py`.
- **Cost:** Such a result takes disk space until a run of another input, at least a day later.
