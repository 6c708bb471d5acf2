# One sweep for input, output and sparse records

## Problem

Closures and path hashes needed a check of sparse per-block records. The verifier had a sweep for the input, one for the traces, one for each jump and one for the
signatures. It took 124 bytes a state, and 77 collectives and lookups on 2 billion states. Its bound for minimality was 2^-61, and treated XXH3 as a random function.

All figures are from a throw-away driver that verifies a stored result repeatedly. Counts and bytes are exact. Times are processor time for each input state, on a machine with a load of
70 to 330 on 32 cores; they differ by 30% between repeats, and more between hours. So only large differences below mean anything.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Words | A path hash has lanes, and all values belong to blocks. A child is then compared with its parent only in the round before its birth. | Values of a word's inner positions by state. Members would not inherit them, so each child would be evaluated in every earlier word round. |
| Late jumps | The same records, with a floor. One check replaces two. | Dense records of 16 bytes a state for each jump. |
| Sweeps | One. Each piece is read and decoded once, and no decoded rows are kept. | Two sweeps, which read the output twice when memory is short. |
| Equal signatures | The multiset hash of the distant members, on the same linear hash. It has a proved bound, and four points for 64-bit IDs. | A sum of XXH3 values. One point modulo 2^127 - 1 was not built. |
| Equivalence | Every row is hashed, so no code compares patches. | The exact shortcut for rows with equal patches, of 190 lines. The hashing costs about 35 ns on `ids`. |
| Expanding 32,768 rows | A preorder with the largest subtree last, which needs at most 17 expanded rows. | A table of 8.5 MB for each piece. |
| Ancestors | All ancestors of a batch, each once, in 3 to 6 levels. | Limits by round, which need an argument in each request, and fetch a state again on each level. |
| Blocks of targets | One kernel with a cache for each round, and a range of valid rounds for each symbol. | The two earlier kernels, of which one kept only three levels of ancestors in vectors. Lineages are deeper now. |

## What each change gained

| Change | Input | Before | After |
| --- | --- | --- | --- |
| Prefetch the patches, ancestors and records of a window. A preorder visits a piece at random. | generator A: share of the signature loop and its cache in the profile | 22% | 12% |
| One shared array of the certificate where ranks share memory; hashes updated by changed symbol; five words of 58 bits in place of eight of 32; no call for each row. Not measured apart. | et_mixed_large; `ids` with 2 million; `random` | 820; 1,290; 5,170 ns | 420 to 520; 720 to 1,100; 2,030 to 2,480 |
| Batches of 64 bytes a state in place of 512 MiB | `ids`, 9 million, 4 ranks | 221 bytes at the peak; 10 bytes and 16 lookups | 118; 16 and 33 |
| Splits and member counts wait encoded; records by piece | the same, with spilled keys | 64 bytes with a batch of 10 | 49 with a batch of 6; 46 with one task |

The smaller batches follow a run on 100 machines. There one batch held all of a rank's tasks, so a node that was 2.7 s late could give none away, and a first touch cost 2 ns a byte.
That run also waited 1 to 1.6 s for lookups, so a second thread now fetches the ancestors during the checks of the input. Neither change has run on a cluster yet.

## What failed

- **One code path for shared and remote ranks.** Each task fetched a compact copy of its ancestors. That made `dfamin minimize` verify 2 to 3 times slower than before: a task
  of `ids` copied 132 bytes a state. The copy remains for ranks that share too little memory for a second array.
- **A hash of 64 blocks for each subblock** took 26 ns a call, not the expected 6. The likely cause is vector loads right after scalar stores.
- **A store through a selected address**, in place of a branch, cost 560 ns a state for the marks of reachability on `random`. A test of the mark first takes 200.
- **500 ns a state was missed:** 810 to 1,030 on three generators, and 1,750 to 2,020 on `ids`. The profile is flat. On `ids`, distances take 10%, the cache of blocks 9%, prefetching
  ancestors 7%, walking rows 9%, and lookups about 15%. Most of it is cache misses, because the nodes of one piece exceed the second-level cache.
- **Small inputs verify more slowly than before**, by up to 1.8 times in single runs (et_mixed_large 484 and 491 ns, snort_bounded_repeat 215 and 397, `ids` with 2 million states 584 and 947).
  They pay for pieces of 32,768 rows, the multiset hash and the hash of every row.

Not tried: a bitmap in each node of the records that it has, which would spare most searches of a distance; and replies without the addends of targets, which only a state's own ancestors need.
