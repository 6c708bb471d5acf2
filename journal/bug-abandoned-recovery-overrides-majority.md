# The survivor of an abandoned recovery disables a serving majority (open)

Found by a tester, which is a model. Node 0 was recovered and went down. Nodes 1 and 2 returned with their `data/etcd`, against step 3
of the procedure, and completed a job. When node 0 returned, they were disabled, and the only remedy in the status deleted the result.

**Cause.** A recovery outranks the history before it, by design: the survivor may have accepted jobs too, and only the operator can choose.

**Not fixed.** The survivor still serves without the majority's jobs. Stopping both sides would let forgotten machines stop a recovered
cluster; it was not built. The status and docs/operations.md now name the steps that keep the majority's jobs.

**Test.** `test_abandoning_a_recovery_keeps_the_jobs_of_the_majority` follows those steps.

A second tester showed that the steps left no quorum in 2 of 10 runs, because the majority had saved the survivor's list of voters. They now delete every state file.
