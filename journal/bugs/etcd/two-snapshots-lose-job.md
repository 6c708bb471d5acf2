# Two voters rolled back to snapshots lost a complete job

Found by a tester, which is a model. They formed a quorum with two voters that had missed the job.

**Cause.** The start gate allowed for one undetected rollback, however many voters had rebooted.

**Fix.** Every rebooted voter is uncertain. The gate waits while some voter is silent, and the silent and uncertain ones are
together a quorum: exactly then may a silent one hold the only copy of a write.

**Cost.** Availability (promises J10, D1 and D5): after all machines reboot, the cluster needs 3 of 3, 5 of 5 or 9 of 9 voters
instead of 3, 4 or 6. It also stalls if, for example, two of five reboot while a third is cut off. [The operator can waive
that](two-of-three-stall-after-power-loss.md).

**Test.** `test_rebooted_majority_resumes_only_when_no_rollback_can_lose_a_write[last_voter]`. The model in `StartGateTest` now
rolls back any minority.
