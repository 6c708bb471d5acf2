# A job that resumed on added memory kept all transfers paused

Found by a tester, which is a model, in the fix of journal/bugs/clients/idle-connections-fail-job.md. Uploads and downloads got 429 until the job ended.

**Cause.** The job kept the last remedies for its shortage: paused transfers and the smallest batches.

**Fix.** It drops both when it gets more memory than that on which they did not suffice.

**Cost.** If the added memory does not suffice either, the job needs further epochs to regain those remedies.

**Test.** `FaultResponseTest.JobThatFitsNoPlanGoesLastAndIsTriedAgainWithinAMinuteOrOnMoreMemory`.
