# nightly.sh deleted the job of a run that it could not see

Found by a tester, which is a model. After seven later jobs had ended, one run's clean-up deleted a complete job that a run on another machine, or of another user, had yet to download.

**Cause.** Runs found each other in `/proc`. The cluster had the same records for a job that a remote run awaits and for one that nobody awaits, which G19 deletes.

**Fix.** A run holds its job in the cluster, by uploading one state to `nightly-hold-CHECKSUM-CHECKSUM`, with the checksums of the job's name and of host and output.
The clean-up skips a job with such a hold. A run renews its hold every minute, and deletes it after a success, and the cluster deletes that of a failed run as an idle upload. This replaces the search in `/proc`.

A second tester found two regressions. A failing duplicate of a live run deleted their shared hold, because any exit did; and a leftover hold would fire `DfaminJobLate`, which now ignores holds.
`test_failed_run_leaves_the_hold_that_an_equal_command_may_share` and `test_each_fault_fires_only_its_alert` test those. On full disks, the hold delays a run by about 20 s for each node.

**What failed or was rejected.**

- Identifying the cluster by its certificate fixed only runs with different copies of `client.toml`.
- Keeping every job for the six hours that a run can last fails `test_nightly_run_keeps_the_last_dated_jobs`.
- Deleting only jobs that `OUTPUT.runs` shows as downloaded contradicts that test too, and would delete nothing if each night has its own OUTPUT.
- A hold with an etcd lease would be invisible and atomic with the deletion, but needs a new command and route.

**Cost.** Two more commands for each run, and one for each deleted job. `jobs` and the status page show the hold. The job of a failed run is kept for a day longer,
and `upload_expiry_seconds` must exceed the minute between two renewals. A run that begins between the clean-up's last look and its deletion can still find the job gone, and then does not exit with 0 unless it computes it again.

**Tests.** `test_live_run_renews_its_hold`, `test_clean_up_keeps_the_job_of_a_run_on_another_machine`, `test_clean_up_sees_a_run_with_another_copy_of_the_configuration`.
`test_clean_up_keeps_unfinished_jobs_and_those_of_live_runs` now expects the hold in the list of jobs.
