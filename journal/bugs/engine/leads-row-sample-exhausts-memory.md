# The sample of the renumbering expanded a 64th of all rows

Found by a tester, which is a model.

**Symptom.** A sparse trie of 2^22 states and 4,096 symbols failed in "sampling rows", on twice the estimate.

**Cause.** The sample was dense. The rows to which rank 0 fits the order, and the bounds on every rank, also grow with the states times the square of
the symbols.

**Fix.** All three stay encoded in queues that can spill, and are expanded by batches, or by ranges of symbols. The sample itself is unchanged,
because it decides the order, and so the block numbers.

**Tests.** `RowSortTest.DerivesTheOrderAndTheBoundsOfOneSet`.

**Cost.** A few more passes over the sample.
