# The exact depths could take an exchange a level on chains with a common end

Recorded in release 0.3.0, by a model (reachability.md).

**Symptom.** Two of 16 seeds took about 2,400 operations. The test had been changed to bound their mean, and three others no longer bounded the
depths.

**Cause.** The first tree comes from the proof of reachability, which can enter a chain through its end. Policy iteration then improves one level a
step.

**Fix.** After 64 steps, and then at intervals that triple, a search with shortcuts starts from the frontier, and may not enter the states whose
depths are final. The depths are carried down its tree. Its clusters now fit the memory of a jump. The two seeds take under 600 operations.

**Tests.** All four tests bound both searches for each input again, among them `ReachabilityTest.PassesAChainThatTheFirstTreeEntersThroughItsEnd`.
`Jumps.BoundTheRoundsWithDefaultOptions` restores a bound that the eager schedule of the jump tests had lost.

**Cost.** An exact search of over 64 steps pays for one more search, and lists its edges twice more.
