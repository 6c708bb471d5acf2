# Processor time of the engine

## Problem
The targets for `dfamin minimize` are 2x a sequential Hopcroft minimizer on one thread, slower on no input, and 16x on
16 threads. The first complete engine was at about 1.2x, and slower on `sink`, `layered` and Snort dot-star. Its profile
on `ids` was flat: no function had more than 10%.

## Result of the first pass
**Both speed targets were missed**: 1.55x on one thread (2.04x on the generated families, 1.12x on the rule sets, and
slower on the two smallest), and 4.6x on 16 threads. Time per transition grows by 1.60 on `random` for ten times the
states, against a limit of 1.5; the other families are within it. The targets for memory and small jobs are met.
Those figures are of commit 89b1564; `single-machine.md` continues from there.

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

## Second pass: memory and copies
`single-machine.md` has the gain of each commit in the whole process. These are seconds of the named phases, as the range of three
runs on a half-loaded Zen 5 machine, with 4 million states of `ids` and 2 million of the others.

| commit | change | measured in | before | after |
| --- | --- | --- | --- | --- |
| 7b27ead | the index collects entries in pages and counting-sorts them; wide rounds scan for remainders | `layered`: index and rounds | 11.1-11.7 | 7.9-8.8 |
| | | `ids`: index and rounds | 12.0-13.8 | 13.0-14.6 |
| | | `ids`: peak memory | 1,084 MB | 998 MB |
| 92470d6 | keys are sorted in ranges that fit the cache | `ids`: rounds | 7.8-9.2 | 5.9-8.7 |
| cfe878e | equal batches in gather rounds | `random`, 4 threads: rounds | 1.25-1.75 | 0.60-1.73 |
| 029a900 | both ends of a run are prefetched | `ids`: rounds | 7.8-11.2 | 9.1-10.5 |
| 5c7db29 | fewer copies of output rows | `ids`: output | 0.83-0.98 | 0.81-0.89 |
| 913f636 | no output batches in shared memory | `random`, 4 threads: output | 1.93-2.44 | 0.58-0.77 |

Only the first and the last gain in time exceed the noise.

**7b27ead had a defect.** It built the member index from all states whose size class can split, and unreachable states had such
a class. Their entries broke the order of the list, so a narrow round could miss a remainder, and verification failed the job. The
property tests passed with their default seeds, and failed in 3 of 12,000 further cases, all above 14,000 states. A test now has
mostly unreachable states, and `--gtest_random_seed` selects other cases. After the fix, 54,000 such cases passed, and so did 8,000
automata of up to 1.2 million states against the Hopcroft peer.

## Third pass: keys and messages
In `ids` with 20 million states, a state is touched 20 times, renumbered 4 times, and causes 6 keys on 4 ranks and 11 on 64.

| kept | measured in | before | after |
| --- | --- | --- | --- |
| the record codec packs groups with constant shifts and byte shuffles | share of 8 nodes' CPU time in `encode_records` and `decode_records`, without the new width loops | 6.5% | 3.4% |
| | microbenchmark on changes, ns a word: encoding, decoding | 3.2, 3.2 | 2.1, 1.7 |
| a receiver combines equal keys before it sorts | `ids`, 8 threads: CPU seconds in the splitter's sort, without vqsort | 1.09 | 0.47 |
| 32-bit keys are sorted by radix | Snort bounded repeats, Zen 5: share of that sort | about 9% | 2% |
| members are prefetched to the second-level cache | `ids`: CPU seconds of collecting keys | 1.24-1.26 | 1.00-1.16 |

The first three changes together cut the rounds of `bench/main_job.py` from 2.59 (2.41-4.09) to 2.26 (2.13-2.36) s, and the job from
5.41 (5.05-7.44) to 4.92 (4.69-5.08) s, in nine jobs each on an idle machine. On one thread they gained nothing there. That machine has no
AVX-512, with which vqsort of Highway 1.0.3 took about 100 cycles for a 32-bit key and 26 for a 64-bit one.

| failed or not adopted | result |
| --- | --- |
| the part with the highest in-degree keeps the number | 19.5 to 20.2 touches per state of `ids` instead of 20.5, and 0 to 19% fewer on four rule sets |
| sorting each message by fingerprint, since half of them repeat | 7.4 bytes a key instead of 9.9, for one more sort of all keys |
| a key table of 512 KiB instead of 8 MiB | no faster, and the splitter takes 60% longer |
| the codec compiled for AVX2 or AVX-512 | little beyond the noise of the microbenchmark |

Wrong guess: we expected the in-degree rule to halve the work, because rounds that renumber 1% of the states touch all of them.
Presumably the hot targets split from each other, so that one of them is renumbered under any rule.

## What remains
- The profile of the rounds is flat, and its largest items wait for memory.
- Snort bounded repeats has 500 rounds that are only twice as fast on 16 threads as on one. A round changes about as many states as
  one chunk has, so probably one or two ranks do its work. Smaller chunks were slower overall (`single-machine.md`).
- The edge index is the largest part of a node's memory: about 90 of 280 bytes per `ids` state.
