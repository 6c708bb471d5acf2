# A job that had stalled on an error was overtaken for ever

Found by a tester, which is a model. After 45 s of a full disk, it stayed `queued` while 170 jobs of lower priority completed.

**Cause.** Only a job that users saw as `stalled` regained its position, and this one was shown as `queued` as soon as another ran. Of two stalled jobs, the
first would also have taken every retry.

**Fix.** Once no stalled job has had an epoch for 50 s, the overtaken job whose pause ended first runs next, whatever state it shows.

**Cost.** Other jobs wait for those retries.

**Test.** `QueueTest.OvertakenJobsAreRetriedInTurn`.
