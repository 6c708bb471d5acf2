# A small `--job-id` brought back the jobs that 0.4.0 had deleted

Found by a tester, which is a model. A node was down during a deletion and the upgrade, and returned after `create --job-id 1`.

**Cause.** The comparison of a discarded database took each job ID for the revision of its creation, so the small ID showed a divergence.

**Fix.** An ID that a client has chosen is no evidence.

**Tests.** `JobRescueTest.ChosenIdDoesNotMakeALaggingDatabaseDiverged`.
