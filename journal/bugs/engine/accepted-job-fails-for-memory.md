# The depths of a jump exhausted the memory

Known in release 0.3.0, and reproduced by a tester, which is a model.

**Symptom.** `mixed --states 5000000 --depth 3000 --numbering sharded` failed at its jump, on the memory that `estimate` reports.

**Cause.** The exact depths hold `ForwardEdges` beside the partition, and those could not use scratch files.

**Fix.** The edge index first makes room for them. Chunks of patches that still do not fit go to a scratch file, and are read through a small cache of
pages. The reachability search does the same. Two other parts of a jump could outgrow the states, and no longer do: the messages of the probes, and
the stale entries in the queue of the solver. Cancelling the jump was no option, because that changes block numbers.

Reading the code found one more such structure, outside the jump: the subscriptions grew by doubling, which on hundreds of ranks with random rows exceeds
the estimate. They now have a page for each batch.

**Tests.** `test_admitted_shapes.py` (`jump_depths`, and the random shapes), and small budgets in `ReachabilityTest`.

**Cost.** A read of one to three pages for each expansion of a spilled row.
