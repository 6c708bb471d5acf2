# Rows that the packer missed, and the last tuning against 0.4.0

This continues [single-machine-regressions.md](single-machine-regressions.md), with its method: the binaries run at the same time on one core of a machine with a load of 160 to 210,
and the figures are processor times of `dfamin minimize --threads 1`. Ratios repeat within 0.05, once within 0.15. No change alters a digest, a block number, a round or an exchange.
**The limit of 10% over 0.4.0 is still missed.**

## The worst gap was not in the benchmark
A check on other generator options found `product --depth 50000` at twice the time and 1.7 times the memory of 0.4.0. Its rows have one new target on 47 symbols, and the other 17 of the row 20 before.
The packer's bands are strided, so that one target changes all 16 and no candidate is found: 11 patches a row in place of 1, which every later phase pays for.

Such a row now also looks up four single targets. Over 0.4.0:

| `product` | seed | time before | after | peak MiB: 0.4.0 | before | after |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 1M states, depth 50,000 (found here) | 412 | 2.06 | 1.41 | 162 | 269 | 158 |
| 400k, depth 20,000, breadth-first | 78 | 1.87 | 1.37 | 80 | 136 | 84 |
| 400k, depth 20,000, 256 symbols | 78 | 2.20 | 1.35 | 96 | 308 | 104 |
| 400k, depth 5,000 | 78 | 1.56 | 1.32 | 76 | 112 | 82 |

The probes add candidates only for rows that differ from their best one on most symbols. They cost at most 4% of the packer on Snort bounded repeats and `counter`.

**The first version probed in any numbering.** It then also packed a small scattered `product` well enough that the job no longer renumbered it, and a test of that decision failed.
We did not measure which decision is faster. The costs of `renumbering_costs.h` were fitted to the old patch counts, so the probes now require that the new target follows that of the previous row.
A row whose new target is on every other symbol has no runs, and still gets no probes.

## Each smaller change
Inputs have 9 million states. `mixed` has 16 symbols. The times are those of the changed functions.

| change | input | ms before | after |
| --- | --- | ---: | ---: |
| The packer prefetches its band slots one row ahead | B; `mixed` | 1,344; 806 | 1,224; 784 |
| And it touches 32 scattered rows in a burst, so that their page walks overlap (with the above) | sharded `product`; the same on 16 ranks | 7,485; 6,697 | 6,562; 4,832 |
| The row sort prefetches in such bursts, also the first rows of a group | sharded `product`; the same on 16 ranks | 1,701; 3,088 | 1,056; 2,094 |
| A path hash caches and scans only the targets of active states, a chunk at a time | `mixed`; B | 1,346; 270 | 827; 213 |
| Votes skip 64 rows without a voter | `mixed` | 191 | 137 |
| Pointer doubling prefetches its replies | sharded `product` on 16 ranks | 1,674 | 1,446 |
| The verifier loads a mask of 16 lanes as one word | Snort bounded repeats; `ids`, 1M (`update_cache`) | 184; 217 | 172; 219 |

Together, on seed 412, which they were not tuned on:

| input | 0.4.0, s | before | after | over 0.4.0 |
| --- | ---: | ---: | ---: | --- |
| `mixed`, two runs | 11.92; 9.43 | 20.01; 15.91 | 19.30; 15.40 | 1.68 to 1.62 |
| `product` | 12.11 | 13.88 | 13.78 | 1.15 to 1.14 |
| sharded `product` | 29.70 | 33.89 | 32.32 | 1.14 to 1.09 |

On the six largest real samples and on `ids`, `counter`, `mixed` and `random` of up to a million states, they gain about 1%, which is within the noise.

## What failed
| attempt | result |
| --- | --- |
| Updating all 16 band slots without a branch | the packer up to 25% slower |
| Listing a row's distinct targets with vector compression | B 910 to 798 ms, sharded `product` 932 to 654, `mixed` 268 to 294: under 1% of a job for 140 lines. Each row waits for the stores of its reference. |
| Batches of prefetched offers to hot targets | 1,054 to 1,280 ms |
| Prefetching two links ahead in `follow_local_paths` | 1,269 to 958 ms if sharded on one rank, but 146 to 183 on `mixed` |
| Skipping 32 rows of zeros in `SweepPartition::add_keys` | no gain |

We again suspected that the host disables speculative store bypass. A compaction loop takes 0.6 ns an element, so it does not.

## What is left
- **`mixed` at 9 million states.** Rounds 7 to 53 each add about 10,000 blocks, and take 6.3 s together, where index rounds would take almost nothing. A sweep streams an estimated 180 MB, so only an earlier exit closes the gap.
  Real rule sets times counters need up to 35 rounds, so an exit that spares them would save under 3 s. It would also change block numbers, and was not tried.
- **Deep inputs take 1.3 to 1.4 times as long:** `product` as above, `mixed`, breadth-first `counter` and `fibonacci`. On the first two, the largest part is the verifier's check of distances,
  which looks up the records of each target in each row. A cache by target and rule is untried.
- **Snort bounded repeats** is at 1.26 to 1.39, and ET Open bounded repeats at 1.16 to 1.19.
- **Narrow rounds:** 30,000 on two nodes took 2.9 s against 2.6 s, in one run each on two loaded cores. That decides nothing.
