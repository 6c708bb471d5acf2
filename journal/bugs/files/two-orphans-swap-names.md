# A gzipped result took the names of one that was decompressed beside it

Found by a tester, which is a model, after `-o a.dfa; gzip a.dfa; -o a.dfa.zst; zstd -d --rm a.dfa.zst`. Reading exited with 0.

**Cause.** Each table was then at a path that suggested the other owner.

**Fix.** The [sibling record](../../sibling-record.md) finds the table by content.

**Cost.** That of the record: one more file, and one more read of each sibling, where their companions differ.

**Test.** `test_random_writes_compressions_and_removals`.
