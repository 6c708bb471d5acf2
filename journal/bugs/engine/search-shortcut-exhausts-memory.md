# The cluster shortcut of the search exhausted the memory

Found by a tester, which is a model.

**Symptom.** A deep automaton of 4.3 million shuffled states failed in `reachability`, even on twice the estimate.

**Cause.** The shortcut ignored the budget. One rank could get three equal shares of copied rows, in a hash table that doubled. The lookups of the
clustering and the offers of a step were not batched either.

**Fix.** Clusters are packed into bins that fit a rank, and refuse joins beyond that. If a rank has several bins, it loads the one that the frontier
is in. Lookups and offers follow the batch size. The bitmap of known states, which has a bit for every state of the job on each rank, is used only if
all ranks have room. Leaving the shortcut out was rejected: the search would take an exchange a level. The first version of the batched offers lost
states, because the schedule dropped a shortcut whose queue was not empty; the property tests and the verifier both caught that.

**Tests.** `test_admitted_shapes.py` (`search_clusters`), `ReachabilityTest.LoadsClustersInTurnIfTheyDoNotFitAtOnce`, and small budgets in
`AgreesWithASequentialSearchUnderForcedShortcuts`.

**Cost.** One more exchange for each phase of the clustering, and up to 12 times as many with small batches.
