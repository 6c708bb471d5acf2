# A job that 0.1.0 accepted refuses its own input digest

Open. Found by a tester, which is a model. After the upgrade, `wait` and `download` exit with 2 for the right `--expect-input-digest`.

**Cause.** 0.1.0 stored no digest of the input. Only a repeated `submit` or `upload` computes it, and completion frees the input.

**Fix.** None has been tried. The parts could be hashed before the job's first epoch.

**Test.** `test_known_issues.py::test_job_that_the_first_release_queued_gets_its_input_digest`, an expected failure.
