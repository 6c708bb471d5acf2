# nightly.sh deleted the job of a run that it could not see

Found by a tester, which is a model. After seven later jobs had ended, one run's clean-up deleted a complete job that another run had yet to download.

**Cause.** Runs find each other in `/proc`, and identified their cluster by the text of `client.toml`. That text differs between copies, and changes with `cluster add`.

**Fix.** The CA certificate identifies the cluster. It costs nothing.

**Open.** A run on another machine, or of another user, is still not seen.

- Keeping every job for the six hours that a run can last closes the gap, but fails `test_nightly_run_keeps_the_last_dated_jobs`: the script promises to keep only the last seven.
- The cluster holds the same records for a job that a remote run awaits and for one that nobody awaits, which that promise deletes. Telling them apart needs a new kind of record, a client's hold on a job.

**Tests.** `test_clean_up_sees_a_run_with_another_copy_of_the_configuration`. `test_nightly_clean_up_keeps_the_job_of_a_run_that_it_cannot_see` is an expected failure.
