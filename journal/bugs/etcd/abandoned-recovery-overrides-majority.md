# The survivor of an abandoned recovery disabled a serving majority

Found by a tester, which is a model. Node 0 was recovered and went down. Nodes 1 and 2 returned with their `data/etcd`, against step 3
of the procedure, and completed a job. When node 0 returned, they were disabled, and the only remedy in the status deleted the result.

**Cause.** A recovery always outranked the history before it, on the word of any one node. Its member also made the earlier members exit, by telling them
that they were removed. A second tester showed that the majority saved the survivor's list of voters, and so had no quorum after the documented steps.

**Fix.**
- Each history has the time of its last use: a submitted job or its `cluster recover`. (We first took the survivor's next start, which can follow the majority's jobs.)
  A node that hears of another generation asks the voters of both. It
  yields only if a majority of the other's voters answer with their data, and their use is later or its own history is gone.
- A recovered member that yields is marked as superseded. It keeps its files, but counts as empty, so the usual remedy makes it rejoin.
  `cluster recover` on a disabled voter reverses the decision.
- A recovered member listens for 5 s before it restarts, unless its node reaches a quorum.
- An etcd member of another generation is skipped, and no longer disables the node that calls it.

**Rejected.** "A serving majority wins" lets forgotten machines that merely boot disable a recovered cluster. So does stopping both sides.

**Cost.** A recovered cluster starts 5 s later. Wrong clocks can choose the wrong side, which deletes nothing. If both sides have accepted jobs, the operator must give up those of one.

**Test.** `test_abandoned_recovery_yields_to_the_majority`, whose variant `emptied_survivor` is a forgotten node with a stale list, and
`test_recovery_outranks_an_unused_majority_whose_jobs_the_operator_can_keep`.
