# Two 32-bit values overflowed on a single rank

Found by a tester, which is a model, by reading the code.

**Symptom.** None was seen: both need over 4.2 billion states on one rank.

**Cause.** `number_owned_blocks` truncated the size of the block table, and a loop of `DistanceSolver` counted up to 2^32 positions in 32 bits.

**Fix.** Both use 64 bits.

**Tests.** None: such a rank needs over 400 GB.

**Cost.** None.
