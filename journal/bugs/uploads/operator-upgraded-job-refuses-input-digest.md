# A job that 0.1.0 accepted refused its own input digest

Found by a tester, which is a model. After the upgrade, `wait` and `download` exited with 2 for the right `--expect-input-digest`.

**Cause.** 0.1.0 stored no digest of the input. Only a repeated `submit` or `upload` computed it, and completion frees the input. That
computation also used the current digest formula instead of the job's.

**Fix.** The ranks share the unhashed segments at the start of an epoch, and `wait` defers its comparison until then. Hashing on one node was
rejected, because it cannot be aborted and would hold up a large job.

**Cost.** Such a job reads its input once more, and a fault during that read repeats it. This was tested only on small inputs.

**Test.** `test_job_of_the_first_release_accepts_its_input_and_its_digest`.
