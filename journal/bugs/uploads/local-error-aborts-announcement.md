# An early local error left no mark

Found by a tester, which is a model. The upload failed on a full `TMPDIR`, and the name returned the old result.

**Cause.** The error aborted the announcement before it was sent.

**Fix.** Every error waits up to 3 s for it.

**Cost.** In an outage, a local error is reported up to 3 s later.

**Test.** `test_upload_that_fails_at_once_on_its_own_machine_is_unconfirmed`.
