# Processor time of the engine

## Problem
The targets for `dfamin minimize` are 2x a sequential Hopcroft minimizer on one thread, slower on no input, and 16x on
16 threads. The first complete engine was at about 1.2x, and slower on `sink`, `layered` and Snort dot-star. Its profile
on `ids` was flat: no function had more than 10%.

## Result
**Both speed targets are missed**: 1.55x on one thread (2.04x on the generated families, 1.12x on the rule sets, and
slower on the two smallest), and 4.6x on 16 threads. Time per transition grows by 1.60 on `random` for ten times the
states, against a limit of 1.5; the other families are within it. The targets for memory and small jobs are met.
[docs/performance.md](../docs/performance.md) has the tables, which are of commit 89b1564.

`bench/main_job.py`, three alternating runs:

| | seconds | bytes sent per node: mean, maximum |
| --- | --- | --- |
| `baseline` | 6.97, 7.86, 7.44 | 290 MB, 333 MB |
| 89b1564 | 6.20, 8.95, 7.68 | 253 MB, 279 MB |

So the local main job sends 13% less, but **shows no gain in time**. Its 597 rounds on 32 threads take 3.2 to 5.3 s,
and were slowest in the runs in which the virtual processors waited longest for the host.

## Attempts
The figures are CPU seconds of the named functions or phase, on one thread and one million states. They are single
profiles from a Zen 5 machine with four times more runnable threads than cores. Repeated runs differed by up to 30%, so
smaller differences prove nothing. The changes were built in two batches, and a gain is attributed by function.

| kept | measured in | before | after |
| --- | --- | --- | --- |
| [gather rounds](moore-or-hopcroft.md) before the edge index is built | `random`: index and rounds | 3.21 | 0.67 |
| | `random`: peak memory | 1,139 MB | 676 MB |
| rows that look random are not grouped by target; the search prefetches in two stages | `random`: reachability | 1.12 | 0.33 |
| a row's only target is stored in place of its offset | `cycle`: reachability | 0.32 | 0.20 |
| in memory, a row is literal above half of its symbols, not 7/8 | `sink`: reading | 0.73 | 0.17 |
| runs are found in one SIMD function, without a dispatch per row | `ids`: index | 0.40 | 0.28 |
| output rows keep their patches unless their reference is dropped | `ids`: output | 0.30 | 0.11 |
| the same, and lookups prefetch | `random`: output | 0.78 | 0.37 |
| adjacent equal keys are combined first; the key table grows with the round | `ids`: collecting keys | 0.32 | 0.30 |
| a batch of keys is first compared with earlier batches only | `ids`: `insert_candidates` | 0.15 | 0.06 |
| the splitter sorts 64-bit prefixes, and has flat loops | `ids`: vqsort's share; the second profile also had no member index to sort | 5.4% | 2.6% |
| a region is scanned from one term per 12 positions; terms of singletons are dropped | `ids`: fingerprints | 0.38 | 0.38 to 0.46 |
| | `layered`: `drain_sparse_region` | 0.57 | 0.26 |
| patches are validated by prefix XOR; labels are decoded without the patches | `ids`: `decode_rows` | 0.12 | 0.06 |
| the verifier keeps one bit per unproved state, not eight bytes per state | `random`: visiting targets | 0.46 | 0.44 |
| the verifier prefetches for 256 patches, not 32 rows | `random`: ancestors | 1.09 | 0.60 |
| moved remainders are looked up in ascending order | `cycle`: `find_members`' share | 9.2% | 8.1% |

The larger key table is for the network. In the 22 widest rounds of `ids`, the table of 8,192 entries left 3.6 million
keys for 1.0 million distinct ones. It is the likely cause of most of the 13% above.

| failed or not adopted | result |
| --- | --- |
| scanning all members for remainders in wide rounds, without a member index | `cycle` peaks at 155 MB instead of 248, but `ids` loses 0.3 s; reverted |
| patching a row in AVX-512 registers | about 30% less in `apply_patches` on Snort bounded repeats, about 10% more on `ids`; reverted |
| a branch on the verifier's bit before reading the depth | `random`: 0.70 s instead of 0.46, because the cache misses no longer overlap; replaced by two passes |
| a varint parser without branches | decoding the targets of `ids` took 0.28 s before and 0.25 to 0.29 s after; kept, but the lengths were not the bottleneck |
| the whole program with `-mavx2 -mbmi -mbmi2 -mlzcnt` | 2 to 11% less in verification, and 2% in the rounds of `ids`, in one run at 4 million states; too little to exclude older processors or to clone functions |
| 16 jemalloc arenas instead of one, on 16 threads | `ids`: 2.61 s instead of 2.68; 3 to 40% more memory on the families |
| no huge pages | 6 to 15% less memory on the families, but `layered` takes 35.9 s instead of 28.5 |

Wrong guess: the slow loop that collected keys suggested that the host disables speculative store bypass. A
microbenchmark showed that it does not: compaction without branches costs 0.4 to 1.2 ns an element. The loop was slow
because each table probe depended on the one before. Link-time optimization was not tried.

## What remains
- Verification takes 20% of `ids` and 48% of `random` on one thread.
- On 16 threads, the output phase of `random` is only 2x as fast as on one, and its verification 2.6x. One rank reads a
  target's value directly, whereas several build requests, answer them and scatter the replies.
- Writing the output is serial: 0.5 s of the 1.8 s of `counter` on 16 threads. It could overlap verification.
- The first touch of huge pages took 3 to 29% of the processor time, presumably by whether the host had backed them.
- A job of 1,000 states takes 25 ms against the peer's 5, which alone explains the two inputs on which dfamin is slower.
