# The `ids` generator

## Problem
Every headline figure is measured on `ids`. It must be as hard as real automata at two billion states, where the
largest real sample has 2.4 million. It must also have an exact size and a known minimal size, and 400 machines
must each write a part without communicating. A subset construction would need the whole automaton in memory.

## Design
A *matcher* of at most one million states is built in memory and numbered by a real breadth-first search: an
Aho-Corasick automaton, bounded repeats, and copies of paths that supply the few percent of reduction. The product
with the dot-star flags is computed row by row.

Two symbols occur in no pattern. A flag is set, or a repeat started, only on one of them (the newline), so the
Aho-Corasick state is then the root. Thus every pair of a matcher state and a flag set is reachable, and the
size is a product that needs no search. Each pattern draws the number of trie states that it *adds*, not its length,
which makes both the pattern count and the state count exact.

The text has Zipf-distributed words and skewed letters. It was compared with the ET Open content strings:

| | states | labels | states at depth 2 | 3 | 4 | 8 | 16 | 32 | zstd -1 | remote targets, 32 and 800 ranks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ET Open | 269,969 | 22,475 | 2,026 | 6,583 | 9,972 | 13,639 | 8,635 | 2,369 | 10.7 | 2.21, 3.04 |
| matcher | 300,000 | 25,622 | 2,072 | 7,357 | 9,149 | 10,172 | 5,784 | 1,836 | 11.3 | 2.12, 3.09 |

## Numbering the product
Exact breadth-first order interleaves the flag sets level by level. That falls outside the real ranges (ratio 8 to
50, 1 to 5 remote targets) on the hard side: a deep level has few states, so one chunk holds several flag sets, each
with its own hot targets. Merging levels into bands corrects that. Ratio and remote targets on 800 ranks:

| smallest band | other change | 1.1 million | 5 million | 2 billion states |
| --- | --- | --- | --- | --- |
| one level | | 8.6, 5.00 | 8.0, 5.75 | 7.2, 5.50 |
| 4,096 states | | 9.1, 4.71 | 8.8, 4.83 | 8.2, 4.50 |
| 4,096 | 10,000 words, not 30,000 | 9.7, 4.29 | 9.4, 4.42 | 8.7, 4.18 |
| 4,096 | 40% repeat states, not 30% | 9.5, 4.28 | 9.1, 4.50 | 8.5, 4.26 |
| **16,384** | | 9.4, 4.25 | 9.2, 4.39 | 8.7, 4.13 |

16,384 leaves a margin for other seeds and keeps the text that fits ET Open. Both tables predate the rounding fix
below. The final generator, with six seeds and sizes from 1 million to 2 billion, has ratios of 8.8 to 10.7 and
1.64 to 4.47 remote targets. Its round count was 421 to 601 at 1 to 20 million states.

## What failed
- Pattern lengths were scaled with a division that rounded down. The remainders accumulated in the last patterns,
  and one million states took 671 rounds, above the intended limit of about 610. Rounding to nearest gave 595.
- The other families first scrambled states with affine maps on two overlapping power-of-two windows, to avoid the
  branch of cycle walking. With 65,535 states the windows barely overlap: 7,414 edges of a cycle stayed in their
  chunk, against the expected 4,096. A riffle between the steps gave 894. A table-driven Feistel network is within 10%.

## Checks
The reported minimal size equalled that of an independent Hopcroft minimizer in 708 cases of all families: 1 to
20 million states, 1 to 100 symbols and reductions from 1 to 1000.

## Known differences from real rules
- A repeat's class has about an eighth of the symbols. One `[^\n]{500}` over all patterns would be 300 million states.
- Flag sets are exact copies of one matcher, as in any product. An engine could exploit that across chunks; ours
  must not, since real rules interact.
