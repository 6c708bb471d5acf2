# A resumed verification rejected a correct result

Also found, without any fault, as `leads-memory-recovery-rejects-correct-result`. Both finders are testers, which are models.

**Symptom.** After an interruption during the verification: "85195714 jump equations were checked, expected 69205053". The job began
a new attempt, and failed the second time.

**Cause.** A check's position advanced only when a save was due, but every save stored the sums of all checks. If the end of one sweep was
not saved and a later sweep saved, the complete sums stood beside an old position, and the resumed run added those rows again.

**Fix.** `Progress::finish_range` reduces the sums and advances the positions in one step, at every range end. A save writes what that step
recorded, and no caller can set one without the other. The signature check, whose keys are saved only where that is cheap, has its own pair,
`record_saved_keys`. Progress of version 7 can hold such sums, so it is ignored: a job that 0.3.0 was verifying repeats the verification, from
the same checkpoint.

No row can be skipped either: a position advances only after the exchange that follows its range, which fails on all ranks if a check
failed on one, and the coverage totals still compare the count of checked rows with the expected one.

**Cost.** A new version of the saved progress, and so one repeated verification after an upgrade.

**Tests.** `expect_verdict_after_sparse_saves` drives the save timer from a seed, and resumes from every save on another rank count, twice in a row.
The old tests saved at every range end, which is why they missed it. `ProgressTest.CountsEachRowOnceIfSomeRangeEndsAreNotSaved`,
`TraceTest.CountsEachTraceOnceIfSomeRangeEndsAreNotSaved`, and the three tests of wrong results across an interruption use it.
