# A stalled job of higher priority starved a job with a long load

Found by a tester, which is a model. Every 60 s the stalled job interrupted the other, which began its load again.

**Cause.** The interval was a constant, whether or not the running epoch had committed anything.

**Fix.** A stalled job interrupts an epoch only after that has committed, and has run for twice the time to that commit. So each epoch
advances, and spends at least half of its time beyond its first commit. The scheduler reads the progress every 20 s until it sees a commit.

**Cost.** Beside such a job, a stalled one retries less often than once a minute.

**Test.** `QueueTest.OnlyAJobOfHigherPriorityThatCanRunPreempts`.
