# A node with many threads was 2.4 times slower than several nodes

A tester, which is a model, found its threads waiting in `MemoryBudget::begin_allocation`.

**Cause.** Each thread that found the credit spent queued for the mutex, and then measured the heap again, although the first had just renewed the credit. A measurement sets the credit to 0,
which sent the remaining threads into the queue too. The credit was also at most 128 MiB, which 24 threads spend in milliseconds.

**Fix.** A thread that has waited first tries the new credit. The credit may be a 16th of the limit. It still never exceeds the distance to the limit.

**Measured** with `bench/main_job.py --parts 12 --states 50000000 --family product --reduction 1.7 --format dfa.zst` on an idle machine of 24 cores, alternately. The two changes were not timed apart.

| | before, s | after, s |
| --- | --- | --- |
| one node of 24 threads | 25.8, 26.6 | 10.3, 10.7 |
| 12 nodes of two | 11.4, 11.3 | 11.3, 10.9 |

**Tests.** `MemoryBudgetTest.ThreadsThatWaitForAMeasurementShareItsCredit` and `CreditGrowsWithTheLimitAndStillEndsAtIt`.
