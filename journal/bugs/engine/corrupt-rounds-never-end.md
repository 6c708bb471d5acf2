# An attempt with corrupt block numbers never ended

Found by CI, as an occasional timeout of `test_mutants_yield_no_result`. A loaded machine hid it, because `minimize` then uses one thread, even with `--threads`.

**Cause.** In a tree round, rank 0 asks for the sizes of blocks until it has all. The mutant `decoded_record` turned block 5000 of that query into 4999,
so rank 0 asked for ever.

**Fix.** The collective loops that end only on intact records have a bound, beyond which all ranks fail the attempt: that query, pointer jumping, and the
search for the roots of clusters. So does a round that yields more blocks than states, which alone had not helped. The searches for depths and distances
have no such bound: their values move in one direction only.

**Tests.** That test, which now runs `decoded_record` on two threads under any load, and its mutant `block_count`.
`StepLimitTest.CyclicParentsFailTheAttemptOnEveryRank`. The bound for cluster roots has no test.

**Cost.** One comparison a step.
