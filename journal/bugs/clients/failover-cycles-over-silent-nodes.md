# After an outage, a client cycled over four silent nodes

Found by a tester, which is a model. `wait` still ran 120 s after a majority had returned.

**Cause.** A node's penalty ended before the client had tried the others.

**Fix.** A request tries every node before it repeats one.

**Cost.** A node that failed once is retried only after all others, silent ones included.

**Test.** `NodeSelectorTest.TriesEveryNodeAlthoughEachAttemptOutlastsThePenalty`.
