# A repeated upload hung if its job completed meanwhile

Found by a tester, which is a model. Each segment got 503 after 20 s, and other jobs slowed down.

**Cause.** The node stored segments for a job whose input had been freed.

**Fix.** A sealed job hashes a segment without storing it. A write in flight is aborted when its job ends, and answered in the same way.

**Cost.** None known.

**Test.** `test_complete_job_hashes_a_late_segment_without_storing_it`.
