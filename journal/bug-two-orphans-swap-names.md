# A compressed result takes the names of a later, decompressed one

Open, without a test. Found by a tester, which is a model. The steps are `-o a.dfa; gzip a.dfa; -o a.dfa.zst; zstd -d --rm a.dfa.zst`. Release 0.3.0 does the same.

**Cause.** The table of `a.dfa.gz` keeps the name `a.dfa.syms`, which the decompressed file then owns.

**Fix.** None has been tried. `release_orphans` could copy an orphan to the file that uses it.
