# A read failed while its hedge waited on a slow link

Found by CI, where `SlowLinkTest.ReadsOfManyThreadsWaitBehindEachOther` failed once under the thread sanitizer on an overloaded machine.

**Cause, from the error and the code.** A read outlasted its timeout only for a call that had started in the first tenth of it. If the first holder was paused, and the hedge
started later, the read failed although the hedge's link was moving.

**Fix.** Any call within the timeout counts if its holder is healthy and has failed no call.

**Cost.** A read from silent holders that keep their leases can take up to twice the timeout to fail.

**Test.** That test, unchanged. It shows the bug only when the hedge is late.
