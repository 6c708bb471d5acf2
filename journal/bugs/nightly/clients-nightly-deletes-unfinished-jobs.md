# nightly.sh deleted unfinished jobs

- **Found by:** a tester, which is a model.
- **How it showed:** In a backlog of nine nights, the first run deleted the running job of the second.
- **Cause:** It deleted all but the last seven names.
- **Fix:** It counts only ended jobs, by date and then by their end, and deletes by `job_id` (`delete --job-id`). It keeps a job
  that ended after its own, or that [another run needs](deletes-job-of-unseen-run.md).
- **Test:** `test_clean_up_keeps_unfinished_jobs_and_those_of_live_runs` in `test_nightly_runs.py`.
- **Cost:** One `status` for each dated job.
- **Other options:** Lock files would need a writable directory that runs with different outputs share.
