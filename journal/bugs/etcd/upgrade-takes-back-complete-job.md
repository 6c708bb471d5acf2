# The upgrade lost a job that only the survivor of a recovery of 0.3.0 had completed

Found by a tester, which is a model. The job was `stalled` with a `lost` input, and the only database with its result was deleted.

**Cause.** The rescue skipped a job that the cluster had accepted, whatever its stage. It could not have restored this one anyway, because the placement logs had diverged.

**Fix.** The later stage wins, and the job [keeps its placement log](../../jobs-of-other-histories.md). Two related guesses were replaced. A database that has reached the revision of the upgrade, or is damaged,
is now kept, and its absent jobs are named; a marker file restores them. And another ID of a rewritten record no longer shows a divergence, because one flipped bit there brought deleted jobs back.

One of four runs of the new test then lost its quorum. The diverged record of the voters lacked one that registered 0.1 s after the election, so the coordinator removed it, while the survivor
stopped its own member as damaged. A new coordinator now keeps a voter whose member runs for five failure timeouts.
In another run, all nodes gave up their list of the voters for that record, and so reached no member. They now wait until it names the actual members.

**Test.** `test_job_that_only_the_survivor_has_completed_stays_complete_under_another_placement`, `job_rescue_test.cpp`.
