# Downloads of one unreachable result blocked other jobs' transfers

Found by a tester, which is a model. 40 abandoned downloads occupied a node for over 120 s.

**Cause.** Requests read the result's index under one mutex, and timed out one after another.

**Fix.** A result that the audit found unreachable gets 503 at once. Until then, the requests that waited for a failed read share its
failure.

**Cost.** After its nodes return, the result is refused until the audit changes.

**Test.** `test_unreachable_result_is_refused_without_a_read`.
