# The wide sweep rounds

## Problem
On 400 machines, the wide rounds took 23 to 45 s. A node sent 270 MB in splits, 84 in changes and 50 in closures, and the last node took four times as long as the median.
The aim was half of the bytes, the processor time and the skew. **Bytes fell by 2 to 18%, time by about a tenth, and the skew not at all.**

A and B are the two independent rule-set generators. Figures are per state, from `traffic-benchmark` on a machine with a load of 100 to 150. Programs that are compared ran at the same time on the same
cores, once. Times of functions are from `perf record -e cpu-clock`, because the machine counts no instructions.

## What a split carries
40 million states on 256 ranks, before any change, summed over the rounds that touch over 2 million states:

| | B | `product` |
| --- | ---: | ---: |
| touched states; keys; subblocks (counts) | 5.6; 2.8; 1.0 | 7.1; 4.9; 0.9 |
| keys of light blocks that do not split (count) | 1.0 | 2.0 |
| light keys from the rank of their block's least member (count) | 0.6 | 0.7 |
| bytes of keys | 19.3 | 25.2 |
| of that: fingerprints; least members; radii | 12.9; 2.4; 1.0 | 16.5; 2.4; 2.0 |
| bytes of replies | 3.9 | 4.8 |

## What each change gained
| change | gain by itself |
| --- | --- |
| no closure after a closure or a hash that has renumbered over half of the states | On 17 inputs of up to 5 million states, the rounds, the output and the verification send 45.0 bytes in place of 49.7, in 11.7 rounds in place of 12.1 (geometric means; a stored byte counts twice). |
| consecutive blocks get consecutive tags | 57.6 to 56.8 of those bytes on 9 inputs. One `product` lost 5%. |
| no radii in a split that no closure follows | splits: B 17.4 to 16.8 bytes, `product` 23.7 to 22.9 |
| a page has keys for a fifth of a rank's states | splits on 2.5 million states a rank: B 16.3 to 15.8 bytes, `product` 15.0 to 13.4. The sweep needs about 4 bytes more, and stays below the split. |
| `KeyTable` prefetches within its main loop, and compares no least members at the sender | 63 to 49 ms on the recorded keys of one rank |
| it grows to its final size at once, with three entries a key | 49 to 42 ms |
| a touched state takes 4 bytes in place of 8; cheaper streams and slots; prefetches of sequential passes | With the two above: sweeps 221 to 175 ns, splits 226 to 206, and their peak 113 to 107 bytes. |

The omitted closure is not free. With 40 million states, B takes 14 rounds in place of 13, and `product` 31 in place of 24: its next two hashes then count as failures, and a pause follows.
They send 9 and 18% less in the rounds, but on 256 ranks of only 156,000 states their processor time is unchanged. Four other products take as many rounds as before.

## Result
10 million states on 32 ranks: 0.5.0, and then these changes together with those of [round-operations.md](round-operations.md). Nothing was tuned on this A. The digests are equal.

| input | bytes: splits | changes | closures | log | ns: sweeps, splits, changes | closures | peak heap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `product` | 20.2, 20.5 | 3.7, 2.9 | 3.8, 2.8 | 2.8, 2.3 | 609, 561 | 116, 92 | 116, 114 |
| `ids` | 36.1, 33.3 | 6.9, 6.4 | 4.6, 3.7 | 6.0, 5.1 | 825, 752 | 136, 106 | 155, 152 |
| A | 29.2, 28.8 | 6.0, 5.8 | 4.4, 4.2 | 4.8, 4.4 | 512, 461 | 97, 93 | 134, 132 |
| B | 15.3, 14.8 | 5.6, 4.8 | 5.1, 3.8 | 4.4, 3.5 | 583, 515 | 151, 117 | 125, 121 |

## What failed
| attempt | result |
| --- | --- |
| omitting the closure after any wide round, also a plain one | 43.8 bytes in place of 45.0, but 12.0 rounds, and no bound on the closures that an input loses |
| the first hash in round 2 or 3, with that rule | 53.1 and 50.9 bytes against 50.9, on 9 inputs |
| `KeyTable` without branches | 60 ms against 49: rounds in which most keys combine are predictable |
| compiling the rounds for AVX-512 | 3%. The loops wait for memory and for mispredicted branches. |
| the record codec: choosing the transform from a sample; vector compression of the exceptions; interleaved loads | 4 to 8% faster for up to 0.3% more bytes; 25% slower; no gain. A column has about 160 values, and takes 260 ns. |
| child indexes that ascend with the block numbers | The changes of round 1 shrink by a third, but the fingerprints repeat less. For heavy blocks only, it saves 0.3 to 0.6 bytes, and can lose 3 for each ghost of a scattered input. |
| routing 2^7 or 2^10 consecutive heavy blocks together | under 3%. By the fingerprint alone, one round of `product` sends a third less, but one rank can get all keys. |
| reserving the receiver's arrays | no fewer page faults. Later phases touch more memory anyway. |
| prefetching the delta rows; skipping child indexes that are 0 when they are cleared | no gain; a quarter slower |

Rejected on paper, from the counts above:

| option | why |
| --- | --- |
| the owner of a small block is the rank of its least member | It keeps 15 to 23% of the keys local, but the least members of a product lie in few chunks, and a recovery would have to place the blocks again. |
| checksums over runs of blocks that cancel unless one splits | At most 40% of the keys, only where the blocks form runs, and two more exchanges in each round that tries it. |
| short fingerprints with a checksum and a repair | At most 30% of a split's bytes, for two more exchanges. |
| a byte less for blocks of up to 16 members | 11% of the keys' bytes in later rounds, for a further size class in the log. |

## Skew
The busiest rank of each exchange moves 1.3 times the mean on 64 ranks, and 1.7 to 1.8 times on 256 ranks of only 156,000 states, where 64 consecutive blocks or one region are a large share.
On 400 machines, the busiest node of a wide exchange of keys sent 1.1 to 1.3 times the median. Its busiest rank computed twice as long as the median, but so it did in narrow steps.
**Wrong guess:** we expected hot owners. A node that seemed to send 20 MB in a second exchange was probably the last one of the first, whose bytes drain afterward.

## What stands in the way
1. **Fingerprints are two thirds of the keys' bytes, and random.** The [bound on collisions](../docs/design/algorithm.md#collisions) needs their 56 bits.
2. **Each state is touched six or seven times, and the profile is flat.** On 400 machines, B's splits still took 2.4 s of a rank and 269 MB of a node, before the larger pages.
   No function but the record codec has over 8% of the rounds. Only fewer wide rounds can halve that.

## `minimize` against 0.4.0
Processor time of one thread over that of 0.4.0, both at once on one core, with equal digests. **The aim of 1.0 is met only on some rule sets.** Earlier runs gave 1.02 for the small `product`,
1.09 to 1.33 for `mixed`, and up to 1.38 for Snort. 16 threads were not measured: the machine had no idle cores.

| input | ratio | input | ratio |
| --- | ---: | --- | ---: |
| `ids`, 10M | 0.90 | B's `sink`, 1M | 1.02 |
| `product`, 10M | 1.01 | `product`, 1M | 1.14 |
| B, 10M | 1.02 | B's `chain`, 1M | 1.15 |
| B, 3M | 0.99 | B's `tangle`, 1M | 1.26 |
| ET Open mixed | 1.00 | Snort bounded repeats | 1.19 |
| `mixed --depth 50000`, 9M | 1.60 | `mixed --depth 50000`, 1M | 1.46 |

- **The gap on small inputs is the verifier's.** Over eight of them it took 6.7 s against 3.8, and all else 21.7 against 21.5. Snort's bounded repeats also lose in the packer.
  Prefetching the sequential passes of index rounds won back 1 to 4% on rule sets: such a loop reads a cache line in 7 ns with a prefetch, and in 11 without.
- **A large `mixed` takes 1,154 rounds against 203.** The forecast of a jump extrapolates the mean rate of new blocks, which the first sweep rounds inflate, so the jump waits its 1,024 rounds.
  Its narrow sweep rounds also pass over all states, for a tenth of the time.
- **The upload of `sink` is not slower** with parts of the same 750,000 states: 2.6 and 2.9 s against 2.6 and 2.7, on 16 nodes with 3 parts. In the runs that showed 9 s against 2.9, the new program
  always ran first, while the disk was probably still writing the 16 parts. `bench/main_job.py` now flushes them. That run was not repeated. The rest of the job still took 10 and 38% longer.
