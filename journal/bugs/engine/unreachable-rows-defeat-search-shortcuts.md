# A few unreachable states made the search take an exchange a level

Found by a tester, which is a model.

**Symptom.** A shuffled counter of a million states, with 1,000 unreachable states of random rows, had reached under a quarter of them after 50,000
exchanges.

**Cause.** Their transitions tied distant parts of the chain into one cluster, which exceeded a rank and so got no replicas.

**Fix.** A cluster refuses the joins that would make it too large. That alone took the input to 3,525 exchanges. Up to eight passes also remove the
states that have no unexpanded predecessor, before the clustering. On a counter of 200,000 states with 5,000 such states, that took 7,639 operations
to 1,969, against 1,940 with 10.

**Tests.** `ReachabilityTest.PassesACounterThatUnreachableStatesLeadInto`.

**Cost.** At least one more sweep over the unexpanded rows for each clustering.

**Remains.** 100,000 unreachable random rows beside that counter form cycles, which no pass removes. They take 26,000 operations, or one for every 8
levels.
