# The time of `dfamin minimize` against 0.4.0

No input may take over 10% longer than in 0.4.0. On one thread, most inputs of 0.6 to 2.4 million states did, and so did sweep rounds at 9 million.
These changes close the gap on `random` and narrow it on `counter`; the limit is still missed. They change no block number, stored row, proof or bound.

## Method
The machine had a load of 50 to 400 on 32 cores, and alternating runs differed by 30%. So all binaries ran **at the same time on one core**, and the figures are their processor times.
They then share the noise, but also the caches, which makes every miss more expensive than in the method of docs/reference/single-machine.md. Repeated ratios differed by up to 0.18.
The times of single functions come from `perf record -e cpu-clock`. There was no input that the tuning had not seen.

## Result
Processor time over that of 0.4.0, in one run with equal digests. "After" also has the other commits of that half hour. Differences under 0.05 are noise.

| input | before | after | input | before | after |
| --- | ---: | ---: | --- | ---: | ---: |
| ET Open mixed, 2.2M | 1.02 | 1.04 | `ids`, 1M | 1.14 | 1.11 |
| Snort bounded repeats | 1.32 | 1.32 | `ids`, 1M, sharded | 1.18 | 1.12 |
| ET Open bounded repeats | 1.12 | 1.15 | `product`, 1M | 1.09 | 1.12 |
| ET Open dot-star | 1.03 | 1.07 | `mixed --depth 50000`, 1M | 1.30 | 1.29 |
| Snort dot-star | 1.08 | 1.12 | `counter --depth 50000`, 1M | 1.31 | 1.13 |
| ET Open mixed, 619k | 1.05 | 1.06 | `random`, 600k | 1.14 | 0.95 |
| **geometric mean of these 12** | 1.14 | 1.12 | | | |
| `mixed`, 9M, 16 symbols | 1.64 | 1.56 | `product`, 9M | 1.17 | 1.18 |

## Each change

| change | input | function's ms, before | after |
| --- | --- | ---: | ---: |
| The verifier prefetches ancestors to the second-level cache, in loops without stores (consecutive runs) | `random` | 450 | 181 |
| The same for records | `counter`, `find_greatest_distances` | 129 | 64 |
| `mark_proved` loads before it shortens its lists (consecutive runs) | `random`; sharded `ids` | 195; 97 | 139; 76 |
| Distance offers wait in batches for their prefetches | `counter`; `mixed` | 505; 86 | 122; 73 |
| The exact search prefetches the depths of its targets | `counter` | 416 | 385 |
| Index rounds prefetch their terms to the second-level cache | `ids`; sharded `ids` | 257; 353 | 171; 212 |
| The same for the search of the edge index | Snort bounded repeats; sharded `ids` | 108; 81 | 80; 49 |
| The packer has a constant band count from 16 symbols on (consecutive runs) | Snort bounded repeats | 256 | 232 |
| A path hash visits active states by a bitmap, and skips targets without a value (two cores) | `mixed`, 9M | 1,227 | 691 |
| A closure lists its sources by masks (two cores) | `mixed`, 9M | 497 | 406 |

## What failed
- **Walking the ancestors of a row level by level** made `update_cache` 40% slower on `ids` and `random`. After the prefetch, its instructions are the limit.
- **Skipping the packer's bands** after 16 rows that refer to one of their two predecessors saved 23% of the packer on Snort bounded repeats, and nothing on `ids` or `product`.
  It cost real samples up to 5% more patches, and one a third more bytes.
- **Second-level prefetches everywhere** slowed `KeyCombiner` on `ids` and the search of `counter` by a quarter.
- **`-fno-tree-slp-vectorize` for the verifier** gained nothing, and two loops in `OfferCache` almost nothing.
- **GCC deleted `prefetch_to_l2` inside a lambda** of `add_terms`, which made rounds up to 75% slower. Count the prefetches with `objdump` after such a change.

## What is left
- Verification of rows with symbol sets takes about 1.7 times that of 0.4.0, in a flat profile: each such row is hashed in full for its members, its checksum and two blocks of each subblock.
- The packer takes twice the time of the greedy search of 0.4.0 on chains, where the previous row is the best one.
- **Sweep rounds at 9 million states miss the limit, by more than tuning is likely to gain.** `mixed` with 16 symbols took 20.2 s against 12.2 s before these changes, which save about 5%.
  The steps before round 0 take 3.4 s against 1.3 s, and rounds 1 to 8 another 4.3 s, against 5.8 s for all 1,005 rounds of 0.4.0. Each later round passes over all states for a few thousand
  keys: 25 to 75 ms if it is plain, and 100 to 600 ms with a path hash. Those rounds take 7 s. An earlier exit would have to run index rounds in their place, and would lose the path hashes of
  rounds 16 and 41, which create 1.9 million blocks. `product` has only 15 rounds, so no exit helps it. A higher `min_swept_state_count` meets the limit below that count, but gives up the 60 rounds there.
