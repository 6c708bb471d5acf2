# Kills of different nodes paused a job for a minute

Found by a model that ran the schedule `frequent41000`. The cluster idled for 55 s while its jobs were `stalled`.

**Cause.** The [rule for jobs that kill their workers](user-space-oom-killer.md) doubled its pause with each recovery, whatever the cause.

**Fix.** The pause is 1 s, which lets the queue move. It doubles only with recoveries of the same cause.

**Cost.** A job that kills a different node each time is retried more often.

**Test.** `FaultResponseTest.OnlyRepeatedLossesOfOneNodeLengthenThePause`.
