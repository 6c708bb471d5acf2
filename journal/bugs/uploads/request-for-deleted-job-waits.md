# An upload to a job that was being deleted took 20 s to fail

Found by a tester, which is a model. The write was in flight when the holders deleted the job's fragments.

**Cause.** Nothing ended a request's write before the storage timeout.

**Fix.** `RequestStores` aborts the store of a request when its job ends or is deleted.

**Cost.** None known.

**Test.** `test_request_ends_when_it_cannot_succeed`.
