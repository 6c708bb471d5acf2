# Compact messages for ordinary rounds

## Problem
In 0.1.0, keys were 318 of the 401 bytes a state that the rounds of independent `ids` sent. A simulation proposed two cures:
[hash rounds](hash-rounds.md), and smaller messages in the ordinary rounds. This entry is about the second.

## Each technique by itself
Each row adds one commit to the row above. The figures are for the rounds that are neither hash rounds nor jumps, on 64 ranks of
`traffic-benchmark`. A local copy of it also decoded each message, summed the threads' processor time, and could force hash rounds
on these small inputs. Independent `ids` (from an independent generator; 4.1 million states, no jumps) and our `ids` (4 million) ran without and with hash rounds.
All digests were equal.

Bytes a state:

| technique | commit | lines | independent | hashed | ours | hashed | et_mixed_large | snort_dot_star |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| weights only | c0be066 | | 117.5 | 43.2 | 114.9 | 72.8 | 53.4 | 86.1 |
| a fingerprint dictionary per message | afd051a | 95 | 108.1 | 43.2 | 99.8 | 68.1 | 51.1 | 86.2 |
| child indexes in place of blocks | 5a0306b | 37 | 96.3 | 41.0 | 80.1 | 50.1 | 36.9 | 63.2 |
| 48-bit fingerprints in blocks of up to 4 states | 0245672 | 21 | 98.9 | 40.9 | 80.6 | 49.3 | 36.4 | 62.6 |
| subscription indexes in place of states | 6b02118 | 63 | 98.1 | 40.5 | 78.0 | 47.4 | 36.0 | 55.5 |
| **kept:** the first two, with shorter replies | 5e87a9d | | 95.9 | 39.3 | 79.6 | 49.0 | | |

Processor time in nanoseconds a state, as the range of three alternating runs on an overloaded Zen 5 machine:

| commit | independent | hashed | ours | hashed |
| --- | --- | --- | --- | --- |
| c0be066 | 2,500-3,020 | 1,200-1,390 | 2,490-2,670 | 1,380-1,660 |
| afd051a | 2,910-3,240 | 1,290-1,380 | 2,530-2,920 | 1,620-1,770 |
| 5a0306b | 2,960-3,720 | 1,370-1,410 | 2,460-2,980 | 1,770-2,060 |
| 0245672 | 2,860-3,760 | 1,390-1,500 | 2,190-2,830 | 1,750-1,900 |
| 6b02118 | 3,340-3,760 | 1,280-1,540 | 2,780-3,050 | 1,750-2,010 |

On 16 real machines of 2 cores, with 80 million states of independent `ids` and no jumps, in one run each:

| variant | rounds, seconds | bytes a state |
| --- | ---: | ---: |
| weights only, in an earlier run | 27.9 | 143 |
| weights only (c0be066), directly after the next row on the same machines | 39.4 | |
| all four techniques (6b02118) | 26.5 | 102 |
| hash rounds | 23.3 | 94, and 7 more in verification |

The rounds of our `ids` took 45.0 s with all four techniques, and 58.9 s directly afterwards without them.

## Decision
Hash rounds win by themselves, and the dictionary and the child indexes stay beside them.

We first reverted all four (4c1e33a), because the network took under 5% of the wall time, and the techniques cost processor time.
That was the wrong price. On 100 machines, each byte cost about 20 ns of processor time in TLS and the network tunnel, and a byte
that is forwarded once costs twice that. So after hash rounds the first two techniques save 470 to 950 ns a state on our `ids` for
about 400, and 80 to 160 on independent `ids` for about 50. Without hash rounds, our `ids` gains too, and independent `ids` breaks even.

- **The dictionary needs the child indexes.** With block numbers, only the predecessors of one popular target share a fingerprint.
  With child indexes, "symbol 5 leads to the first child" is one fingerprint in every block. It also needs long messages. With 63
  states per pair of ranks (256 ranks) the pair sent 57 bytes against 54. The tables have 1,000, and the largest jobs 3,100.
- **Child indexes first made round 0 larger,** from 10.7 to 12.4 bytes. All its blocks are children of the root, so each reply held
  the same number twice. A reply now has their difference.
- **Short fingerprints gained nothing.** A fingerprint then has two forms, and each needs a dictionary entry. They also used up the
  rest of the collision bound.
- **Subscription indexes** saved 0.4 to 2.6 bytes on three inputs and 7 on the fourth. They cost 8 bytes of memory per state and
  per subscription, which is over 200 bytes a state with random targets, and a pass over the edge index.
- **Combining per node was not built.** Its bound is a run with half the ranks, which sent 7% to 14% fewer bytes on all six inputs.
  Reaching that takes a second combining pass over all keys, and two more exchanges a round or a collective within the node.

## Processor time
The profile of a round is flat: a key passes through 15 loops, and none has more than 16% of the time. These are samples of `perf`
from runs side by side, on independent `ids` with 8.6 million states, hash rounds and 2 ranks. None of the changes alters a block number.

| change | commit | function | before | after |
| --- | --- | --- | ---: | ---: |
| members of 8 bytes in place of 16 | 8202980 | `collect_keys`, `find_remainders` | 1,530 | 1,294 |
| prefetching the next chunk in permuted scans | 8202980 | `add_value`, `RankPartition` | 757 | 414 |
| prefetching the table for a whole batch | 10cb87d | `add_keys` | 2,020 | 1,506 |
| the member list in place of scans, if few states move | 29f91c2 | `find_remainders` | 515 | under 200 |
| cache-sized ranges within one block | 4c18137 | `sort_indexes`, `append_subblocks` | 984 | 614 |

What failed:

- A combining table of 2^16 entries, which fits the cache, sent 23% more bytes and was no faster.
- Exact quantiles as range bounds. The binary search took 480 samples to save 330. Equal widths between two sampled quantiles do not.
- Compiling the record codec for AVX-512. Encoding took 1.6 to 5.8 ns a record in place of 2.1 to 8.2, and decoding did not change.
- Dropping the subscriptions whose sources are singletons was not tried: after hash rounds, round 0 leaves 3.4 million blocks of 8.6
  million states, so most states still share a block.

## Gather rounds
Independent `sink` labels one state in 256, so it never met the condition for a gather round. With 2 million states on 64 ranks, gathering
took 8,500 ns and 165 bytes a state, against 8,100 and 136 with the edge index (both with 6b02118). A cluster therefore keeps the index. In
shared memory a lookup is one read, and round 1 now gathers if one state in 512 has a label. With 300,000 states on one thread, `minimize`
took 0.52-0.62 s of processor time and 187 MB in place of 0.73-0.99 s and 332 MB.

Independent `counter` with 50 million states did the opposite on 16 machines: four gather rounds of 17 s each, and then the index in 14 s.
It renumbers many states but gains two blocks a round. Gathering now continues only while the blocks multiply by 8, or are small.
