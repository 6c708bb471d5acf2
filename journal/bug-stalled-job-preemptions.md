# Three wrong decisions about stalled and preempted jobs

Found by a tester and the developers, all models, by reading the scheduler.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| An urgent job that had run out of memory was not retried until a job of lower priority ended. | Its shortage expired only when no job ran. | The check for preemption expires it too. | `UrgentJobThatRanOutOfMemoryIsRetriedBesideALongJob` |
| An urgent job with a lost input interrupted the running job once a minute, for ever. | The scheduler did not know the audit. | It is retried only between jobs. Not retrying it at all would make a wrong audit final. | `test_job_with_a_lost_input_interrupts_no_other` |
| After eight preemptions without a commit, one lost worker stalled a job, and blamed an out-of-memory killer. | All recoveries counted. | Preemptions do not. | `PreemptionsDoNotCountAsLostWorkers` |
