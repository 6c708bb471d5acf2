# Numbering new blocks

## Problem
After each round, the distinct `(block, fingerprint)` keys need dense numbers that do not depend on the node count.
That is a minimal perfect hash function, for which libraries exist.

## Options
**Rank plus prefix sum.** A rank owns consecutive buckets of blocks (`src/refine/block_layout.h`) and sorts its keys
(`src/refine/splitter.h`). The number of a new block is its position among those of its owner, plus the counts of all
lower ranks. The counts travel with the exchange that returns the assignments.

**A library.** Each owner removes duplicate keys, builds a function over the rest, and evaluates it for every key.

A throw-away program timed both on one thread of an overloaded Zen 5 machine. It had four keys per block, of which 63%
were distinct. The libraries got 64-bit keys, and the splitter its real ones. Nanoseconds per key, range of three runs:

| | 4,096 keys | 2,097,152 keys |
| --- | --- | --- |
| the whole splitter: sorting, sizes, largest parts and assignments | 41-48 | 114-150 |
| removing duplicates with vqsort, which each library needs first | 4-5 | 12-17 |
| BBHash, gamma 2: construction and lookups | 869-980 | 143-155 |
| cmph 2.0.2, BDZ | 138-150 | 439-579 |
| cmph 2.0.2, CHD | 155-214 | 273-470 |

## Decision
Rank plus prefix sum. It is 3x as fast as the best library at the size of most rounds. On two million keys, BBHash came
closer than expected, because the splitter's gathers then miss the cache.

But a library's time covers only a part of the work. The sizes of the parts and the largest part of each block still
need the keys grouped by block. And its numbers depend on the set of keys in one function. To make them independent of
the node count, each of up to 2^18 buckets would need its own function in every round, far below the sizes in the table.
The strength of the libraries, a few bits per key, is of no use for a function that is discarded after one round.
