# A run of nightly.sh that had timed out in an outage replaced a later result

Found by a tester, which is a model. Its repetition exited with 0.

**Cause.** The log identified a run only after its first request.

**Fix.** The first line of a run has its digest and job name. A run that is repeated after its download has ended still counts as a new one.

**Cost.** None known.

**Test.** `test_run_that_failed_at_its_first_request_keeps_its_order`.
