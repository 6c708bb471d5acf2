# A segment that repeated one state and lacked another was accepted

Found by a tester, which is a model. Its job failed in verification.

**Cause.** Only the lowest and highest state of a permuted piece were checked.

**Fix.** A receipt has keyed multiset hashes of the states and of the positions of its permuted pieces, and their sums over a part must be
equal. A check of each segment alone would miss a state that is in two.

**Cost.** Two AES blocks for each permuted row. Receipts have a new version, so the segments of a part that is unfinished at the upgrade are
sent again.

**Test.** `test_part_must_have_each_state_once`.
