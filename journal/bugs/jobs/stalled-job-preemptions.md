# Three wrong decisions about stalled and preempted jobs

Found by a tester and the developers, all models, by reading the scheduler.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| An urgent job that had run out of memory was not retried until a job of lower priority ended. | Its shortage expired only when no job ran. | The check for preemption expires it too. | `UrgentJobThatRanOutOfMemoryIsRetriedBesideALongJob` |
| Each retry of a job with a lost input held the queue for 20 s, for ever. | The scheduler did not know the audit. | It gets no epoch until the audit changes. | `test_job_with_a_lost_input_is_not_retried` |
| After eight preemptions without a commit, one lost worker stalled a job, and blamed an out-of-memory killer. | All recoveries counted. | Preemptions do not. | `PreemptionsDoNotCountAsLostWorkers` |

**Cost.** A retry of the urgent job interrupts the running one.
