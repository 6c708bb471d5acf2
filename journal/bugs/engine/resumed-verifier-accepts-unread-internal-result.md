# A resumed verification accepted an internal result that it had never checked

Found by a reviewer, which is a model, in unreleased code. In a unit test, a renumbered job completed as verified with a wrong output. That took one flipped bit in a segment of the internal output before
its storage, and an interruption after the verifier had saved its progress. Two of 423 bits did it; most others broke the zstd frame.

**Cause.** To [save a read](../../renumbering-locality.md), the verifier took the internal output and state map from the cache of the rank that had written them. After an interruption, the cache was gone.
The next epoch skipped the saved checks, and digested the stored bytes, which no run had checked. The check of the renumbering then agreed with those digests.

**Wrong guess:** that a stored copy which differs from the cached one fails the same digest. No save covers the digests, so that holds only after the verified stage is committed.

**Fix.** The writes of the internal result bypass the cache, so the verifier reads the stored bytes. Both flipped bits are then rejected.

**Cost.** One read of the internal output and state map, as in 0.5.0. Not timed.

**Test.** `RenumberingTest.ReadsTheInputAndBothResultsOnce` requires that read. The flipped bits are in no test of the project.
