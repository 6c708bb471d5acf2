# Speed on one machine

## Problem
At 11a49ce, `minimize` was 1.55 times as fast as the sequential Hopcroft peer on one thread and 4.6 times on 16. The targets
are 2 and 16. The profile was flat on one thread. On 16, verification, the output file and the process start did not scale.

## The gain of each commit
An otherwise idle virtual machine with 32 EPYC cores ran all binaries in turn, three times, with files on tmpfs, and compared
the digests. Cells are median milliseconds. "Samples" is the geometric mean of the six compiled rule sets, and the families
have a million states. Five one-thread jobs ran at once. The range of three runs is typically 5 to 15% on one thread and 3 to 10% on
16; **bold** marks a gain that the commit explains and that exceeds it. Commits that are not listed were not aimed at `minimize`.

| commit | change | 1 thread: samples | `counter` | `ids` | `random` | 16 threads: samples | `counter` | `ids` | `random` | 1,000 states |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 11a49ce | | 478 | 1749 | 2555 | 2787 | 183 | 540 | 666 | 1802 | 24 |
| df2743f | read other ranks' arrays in place | 516 | 1837 | 2686 | 3182 | 181 | 559 | 678 | 1646 | 27 |
| 40c5f35 | load libcurl on first use | 502 | 1755 | 2570 | 3311 | 178 | 520 | 667 | 1625 | **17** |
| 997f387 | static Abseil, no Highway timer calibration | 446 | 1712 | 2709 | 3184 | 172 | 502 | 688 | 1635 | **14** |
| ce5b01e | write the output during verification | 482 | 1714 | 2698 | 3301 | **150** | **388** | **546** | **1388** | 13 |
| 6b7be2e | fewer copies of input rows | 462 | 1709 | 2634 | 3113 | 153 | 399 | 540 | 1408 | 13 |
| 97d525b | search without barriers | 474 | 1767 | 2775 | 3094 | 153 | 397 | 540 | 1377 | 12 |
| 0aeac74 | shared arrays and packed rows in the verifier | **399** | **1285** | 2337 | **2665** | **136** | **347** | **443** | **619** | 13 |
| 27d4796 | two exchanges a round, wider tree rounds | 417 | 1325 | 2357 | 2739 | 135 | 446 | 474 | 657 | 13 |
| 6f63b6e | digest secrets in batches | 422 | 1345 | 2459 | 2843 | 144 | 470 | 491 | 682 | 16 |
| 5c7db29 | fewer copies of output rows | 442 | 1560 | 2447 | 3095 | 135 | 495 | 475 | 656 | 13 |
| 9f0ff5a | search the stored targets in place | 411 | 1694 | 2345 | 2577 | 137 | 460 | 478 | **568** | 12 |
| eafb72d | smaller working set of the verifier | 393 | 1330 | 2344 | **2059** | 126 | **417** | **427** | **517** | 13 |
| 7b27ead | less memory and sorting in the rounds | **345** | 1167 | 2120 | 1988 | 120 | 410 | 426 | 467 | 13 |
| 179426c | probe a jump first | 322 | 1047 | 2220 | 2010 | 120 | 395 | 406 | 517 | 12 |
| 92470d6 | sort keys in cache-sized ranges | 361 | 1166 | 2296 | 1975 | 124 | 414 | 404 | 500 | 13 |
| cfe878e | equal batches in gather rounds | 346 | 1101 | 2293 | 2093 | 115 | 377 | 382 | **470** | 12 |
| 913f636 | output rows without batches | 340 | 1076 | 2142 | **1915** | 116 | 381 | 375 | 405 | 11 |
| 029a900 | prefetch both ends of a run | 345 | 1034 | 2187 | 1947 | 116 | 376 | 390 | 388 | 12 |
| fb113ba | radix sort in the verifier | 344 | 1096 | 2043 | 1961 | 112 | 370 | 374 | 378 | 12 |
| 328510f | an arena per four ranks | 323 | 1036 | 2089 | 1943 | 116 | 363 | 358 | 367 | 12 |
| c5c2fe0 | depths along contracted paths | 337 | 1036 | 2050 | 1910 | 117 | 383 | 357 | 384 | 12 |
| | without 5030b71 | 332 | 1031 | 2097 | 1886 | 118 | 336 | 344 | 371 | 12 |
| 5030b71 | keep freed memory | 320 | 989 | 2088 | 1820 | **109** | 344 | **336** | **350** | 12 |
| | 4279bc9 without its own change | 316 | 979 | 1961 | 1816 | 108 | 348 | 328 | 335 | 12 |
| 4279bc9 | finish the file during verification | 310 | 1004 | 1997 | 1703 | **95** | **302** | 317 | **303** | 12 |
| | the same without the probes of 8e3e80c | 310 | 1002 | 2002 | 1784 | 98 | 330 | 313 | 311 | 11 |

- Loading libcurl by `dlopen` takes 70 lines, and saves 10 of the 27 ms of a small job. It stays.
- 27d4796 was made for networks, and cost `counter` 29% on 16 threads. In one process, the limit of a tree round is now 16
  states a rank instead of 64. The samples took 101 to 104 ms with any limit from 0 to 64.
- 6f63b6e gained nothing, also by itself: 42 ns a row against 38. It is reverted.
- 78a5e5d does not affect tables. It cut `info` on an edge list of 400,000 `ids` states from 333 to 186 ms.

## The allocator returned memory that it was told to keep
A job took 15,000 small page faults despite huge pages. `strace` then showed `MADV_DONTNEED` on every free range of 8 MiB:
jemalloc 5.3 does not apply `oversize_threshold:0` to arena 0, the only arena of a node. We set it by `mallctl`, let small
allocations split large free ranges, and start each arena with one large mapping. On one of three nodes, in single runs with 12
million `ids` states:

| | huge page faults | small page faults | zeroed, GB | peak, GB |
| --- | ---: | ---: | ---: | ---: |
| before | 2,515 | 145,871 | 5.87 | 1.13 |
| after | 549 | 132 | 1.15 | 1.19 |

The cost is a higher peak of `minimize` on one thread: 3% on `random`, 10% on `ids` and up to 35% on `cycle`.

## Random gathers
Four sweeps of random reads took 60% of `random`. Median ns per read of a 32-bit value, on a busy machine:

| method | from 1.6 MB | from 16 MB |
| --- | ---: | ---: |
| no prefetch | 2.2 | 9.3 |
| prefetch into the first-level cache | 2.1 | 5.2 |
| **prefetch into the second-level cache** | 1.9 | 3.5 to 3.9 |
| partition the keys first, in batches of 2^18 / 2^22 | 5.6 / 5.7 | 13.1 / 8.2 |

In side-by-side profiles at 4 million states, the hint cut the gather round from 2.3 to 1.1 s, and the output from 2.5 to 1.6 s.
Computing the addresses in groups of 16 then took 5% off the CPU time of `random` on 12 threads: 15.3 to 15.4 s instead of
15.8 to 16.7.

## What did not help
Geometric mean of the samples on 16 threads, as medians of three to five alternating runs. Under 4% is noise.

| attempt | time | memory |
| --- | ---: | ---: |
| 8 or 64 pending pieces per reader thread instead of 2 | 0, +6% | +13, +26% |
| ranks pinned to cores | -3 to +1% | |
| waiting only by yield / only by `pause` | +1 / +12% | |
| one arena / one per rank, after 5030b71 | +7 / +3% | -19 / +40% |
| thread caches for up to 1 MiB | -1% | +18% |
| no huge pages | +22% | -23% |
| mimalloc / tcmalloc | +19 / +20% | +25 / -16% |
| chunks of at most 2,048 / 1,024 / 512 states | -1 / +6 / +22% | -5 to -7% |
| link-time optimization (also on one thread) | +1% | |
| 2^19 transitions per rank instead of 2^17; kept for its memory | -1 to -6% | -16% |

Expanding output rows in a private buffer and copying them saved 18% of the formatting threads' time, but no wall time: the one
thread in `pwrite` is the limit.

We had blamed the wake-up of reader threads, then lock contention in the allocator. Both guesses were wrong: page faults were
the fixed cost.

## Total
Geometric mean of the seconds on the samples and on the families at 4 million states, with a new seed and equal digests. Median
and range of three alternating runs; three one-thread jobs ran at once.

| threads | 11a49ce | 0489ca1 | gain |
| ---: | --- | --- | ---: |
| 1 | 2.90 (2.77-3.47) | 1.68 (1.66-1.79) | 1.72 |
| 16 | 1.014 (1.010-1.052) | 0.397 (0.385-0.419) | 2.55 |

The host was oversubscribed for half of the final comparison with the peer, at 1d1e181. With all files on tmpfs, that run gave 2.14
on one thread and only 4.2 on 16. Taking the samples from an undisturbed repetition on ext4, and four 16-thread times from the run
above, gives 2.06 and 11. That selects among runs, so the manual of 0.1.0 had one later, complete series instead:
2.19 and 7.7, with four rows disturbed by the host.

## Why 16 threads miss their target
- **Cores.** 16 independent one-thread jobs each take 1.3 to 1.7 times as long as one alone, so 16 virtual cores deliver about 10.7.
  Perfect scaling would give 22 times the peer. The families reach 21, and the samples 5.2.
- **Fixed costs.** The target allows the smallest sample 3.4 ms. Starting and ending the process takes 7 ms.
- **Rounds.** On three samples, half of the time or a little less goes to hundreds of rounds that hardly scale. Summed over the rounds
  of the bounded repeats, the busiest rank of each computes 2.8 times as long as the mean.
- **Writing.** The kernel serializes the writes to one file. `dd` copies 1 GB in 0.55 s, and `counter` takes 0.85 s in all.

## A saturated machine
With twice as many runnable threads as cores, 16 threads took up to 2.8 times as long as one on inputs of under 20 million transitions.
A job has about a thousand barriers, and each then waits for the scheduler. Geometric mean of four small samples on 6 cores that 12 busy
loops share, as the lower quartile of five alternating runs:

| | 1 thread | 3 | 6 | 6, with a scheduler slice of 0.1 ms |
| --- | ---: | ---: | ---: | ---: |
| ms | 200 | 261 | 325 | 269 |

No way of waiting beat one thread. So if `/proc/loadavg` shows more runnable threads than cores, `minimize` takes one thread for each 2^24
transitions (3a7f5eb). That misses load that starts later, or that is confined to the process's own cores. Ranks as fibers, which any running
thread resumes, would cover those too. We did not build them: collectives also run in exception handlers, which cannot change threads.

## What is left outside the rounds
On the samples, reading takes 13% of one thread's time, the edge index 13% and writing 8%. No function of theirs exceeds 7%, and the largest
item of the whole profile is the kernel's zeroing of new pages, at 12%. These did not gain more than the noise of 3%:

- 8, 4 or 2 probes for a row's reference instead of 16. Packing gets up to 30% faster, and later phases have more patches.
- Exiting without destructors saved about 1 ms.
- Building the edge index from rows that are expanded in preorder into a few cached slots, instead of from a whole expanded chunk. Relative to
  packing, those functions took 0.89 to 1.01 instead of 0.98 to 0.99.

## Jumps within one process
On the 12 samples, one thread took 1.17 times the processor time of 0.1.0 after the distance jumps and weights arrived, and 1.07 times with
`--jumps off` (medians of three alternating runs, on a saturated machine). The worst were the bounded repeats, at 1.4 and 1.7. A small round
costs almost nothing in one process, so a jump often costs more than the rounds that it saves.

## c023afe against 0.1.0
**`minimize` became slower on rule sets, and faster on most deep inputs.** The peer, c023afe and 0.1.0 (bf32996) ran in turn on each
input, three times, with every digest checked. The [manual](../docs/reference/single-machine.md) has the method and the times of c023afe. The virtual
cores waited under 1 s for the host in each pass. This is the time of c023afe over that of 0.1.0, as the geometric mean of the medians
and the range of the three passes:

| inputs | 1 thread | 16 threads | 0.1.0 against the peer: 1, 16 threads |
| --- | --- | --- | --- |
| 12 rule sets | 1.18 (1.17-1.21) | 1.14 (1.14-1.18) | 1.71, 6.0 |
| 11 from `dfamin generate` | 1.22 (1.20-1.22) | 1.07 (1.05-1.10) | 2.02, 6.6 |
| 7 from an independent generator | 0.90 (0.86-0.91) | 0.98 (0.94-1.00) | 1.61, 5.8 |
| all 30 | 1.12 (1.10-1.13) | 1.07 (1.07-1.10) | 1.79, 6.2 |
| 6 deep inputs of 1M states | 0.73 (0.72-0.73) | 0.55 (0.52-0.57) | 1.09, 2.6 |

| input, states | 0.1.0, 1 thread, ms | new / old | 0.1.0, 16 threads, ms | new / old |
| --- | --- | ---: | --- | ---: |
| ET Open contents, 270k | 480 (458-487) | 1.09 | 110 (110-110) | 1.10 |
| ET Open anchored, 29k | 34 (33-47) | 1.12 | 27 (27-30) | 1.07 |
| Snort dot-star, 736k | 1142 (1087-1199) | 1.02 | 202 (185-239) | 1.10 |
| Snort bounded repeats, 2.4M | 1706 (1637-1718) | 1.44 | 399 (349-400) | 1.48 |
| L7-filter, 368k | 447 (398-501) | 0.96 | 84 (83-90) | 1.30 |
| Zeek long offset, 65k | 83 (77-110) | 1.40 | 55 (52-71) | 1.02 |
| Snort contents, 46k | 107 (83-112) | 0.98 | 42 (40-43) | 1.10 |
| Zeek protocols, 149k | 143 (136-155) | 1.32 | 79 (78-79) | 0.86 |
| ET Open dot-star, 725k | 837 (822-857) | 0.99 | 151 (140-154) | 1.09 |
| ET Open bounded repeats, 896k | 976 (927-1030) | 1.24 | 235 (209-255) | 1.14 |
| ET Open mixed, 619k | 959 (944-1085) | 1.20 | 197 (179-208) | 1.06 |
| ET Open mixed, 2.2M | 3442 (3354-3561) | 1.53 | 595 (521-635) | 1.51 |
| `ids`, 100k | 225 (196-226) | 0.99 | 68 (58-71) | 0.96 |
| `ids`, 300k, hashed | 705 (700-790) | 1.35 | 179 (142-186) | 1.40 |
| `ids`, 500k, interleaved, reduction 4 | 1032 (1003-1376) | 1.36 | 219 (193-255) | 1.68 |
| `ids`, 1M, depth-first, reduction 100 | 852 (839-931) | 1.88 | 163 (137-166) | 1.69 |
| `mixed`, 100k, breadth-first, depth 5,000 | 152 (145-176) | 0.89 | 118 (93-123) | 0.51 |
| `mixed`, 300k, hashed, reduction 10 | 351 (335-371) | 1.54 | 125 (114-149) | 1.09 |
| `sink`, 200k | 400 (386-400) | 1.02 | 98 (82-112) | 0.99 |
| `random`, 500k, reduction 1,000 | 580 (565-600) | 1.04 | 149 (138-163) | 0.83 |
| `counter`, 500k, reduction 20 | 343 (327-454) | 1.40 | 145 (140-148) | 1.24 |
| `literal`, 300k | 379 (355-532) | 1.44 | 145 (142-165) | 1.03 |
| `layered`, 300k, reduction 3 | 1518 (1490-2042) | 0.91 | 356 (305-363) | 0.92 |
| IDS rules, 100k | 175 (149-212) | 0.86 | 54 (49-62) | 1.09 |
| IDS rules, 1M | 1754 (1563-1779) | 0.86 | 311 (289-323) | 0.93 |
| sink, 300k | 728 (719-878) | 0.70 | 176 (164-179) | 0.80 |
| random, 200k | 343 (337-380) | 1.02 | 97 (85-103) | 0.95 |
| random, 500k, reduction 2,500 | 511 (503-567) | 1.06 | 143 (128-147) | 0.90 |
| copies with one distant difference, 300k | 943 (892-986) | 1.09 | 226 (217-269) | 2.79 |
| chain with back edges, 200k, depth 10,000 | 1226 (1167-1286) | 0.79 | 634 (634-676) | 0.45 |
| `ids`, 1M | 1957 (1941-2031) | 1.13 | 295 (294-342) | 1.32 |
| `mixed`, 1M | 1454 (1379-1455) | 0.77 | 787 (679-813) | 0.38 |
| chain with back edges, 1M | 7306 (7142-8828) | 0.74 | 3290 (3253-3610) | 0.45 |
| counter with dense labels, 1M | 8146 (8064-10384) | 0.76 | 2581 (2579-2652) | 0.41 |
| lattice, 1M | 9885 (9181-10683) | 0.78 | 4495 (4090-4740) | 0.76 |
| `fibonacci`, 1M | 2465 (2407-2495) | 0.38 | 2419 (2244-2610) | 0.38 |

The targets of 2.5 times the peer on one thread and 12 times on 16, and of being slower on no input, are missed. The inputs that
lost most are those that now jump. In the series below, the rounds took 39 to 41% of one thread's time on the 30 inputs (0.1.0: 33 to
34%), verification 19%, reading 12%, the index 12% and writing 6%. On 16 threads the rounds took 42 to 46% and verification 16 to 17%.
The peak memory of one thread on ET Open mixed with 2.2M states rose from 357 to 964 MiB, and on Snort bounded repeats from 323 to 481.

### A series that the host disturbed
We ran this one first. It alternated whole passes of the two versions instead of single processes, and the virtual cores waited 51, 249
and 241 s for the host in the passes of c023afe, but 0.2, 0.5 and 199 s in those of 0.1.0. That compares hosts rather than versions, so we
repeated it as above. Its worst runs show what lost cores cost:

| input | c023afe, 1 thread, s | c023afe, 16 threads, s | 0.1.0, 16 threads, s |
| --- | --- | --- | --- |
| lattice, 1M | 7.7, 9.9, 11.6 | 3.4, 33.2, 17.0 | 4.0, 4.2, 6.2 |
| lattice, 1M, `--jumps off` | 7.1, 8.1, 7.8 | 3.3, 31.3, 34.0 | 3.5, 3.7, 3.4 |
| `mixed`, 300k, hashed, reduction 10 | 0.69, 0.47, 0.66 | 2.15, 0.14, 3.38 | 0.10, 0.12, 0.14 |
| `fibonacci`, 1M | 0.83, 1.12, 1.07 | 0.86, 1.65, 0.97 | 2.2, 2.4, 2.4 |
| ET Open contents | 0.54, 0.50, 0.52 | 0.11, 0.13, 0.12 | 0.10, 0.09, 5.11 |

The check for a saturated machine cannot see the host's load, so 16 threads can still be slower than one.

### The main job on 8 local nodes
The job of `bench/main_job.py --seed 4171 --directory /dev/shm`, with the same input for all versions, which ran in turn on new clusters.
The virtual cores waited 19, 1 and 9 s for the host in the three passes.

| version | seconds | rounds | rounds, s | verification, s | MB sent per node: mean, busiest |
| --- | --- | ---: | --- | --- | --- |
| `baseline` (a951e53) | 7.96, 6.56, 7.93 | 594 | 4.21, 3.20, 4.11 | 1.60, 1.40, 1.71 | 264, 280 |
| 0.1.0 | 6.02, 4.60, 5.08 | 594 | 3.28, 2.19, 2.48 | 1.13, 0.97, 1.01 | 219, 232 |
| c023afe | 4.91, 4.48, 4.89 | 41 | 2.04, 1.86, 2.01 | 1.19, 1.10, 1.20 | 185, 200 |

The gain over 0.1.0 lies within its range: rounds are cheap on loopback, and verification is slower.

The jump causes the regression on `et_mixed_large`. In one run each on a busy machine, one thread took 8.0 s of processor time and
960 MiB, and 4.7 s and 384 MiB with `--jumps off`.

## 8fae12f against 0.2.0
The peer and both versions ran in turn, three times, with every digest checked; the [manual](../docs/reference/single-machine.md) has the method. Each
cell has the geometric mean of 0.2.0, then that of 8fae12f. The gain is that of all changes together.

| inputs | speedup, 1 thread | speedup, 16 threads | peak bytes a state, 1 thread |
| --- | --- | --- | --- |
| 16 compiled rule sets | 1.52, 1.82 | 5.9, 6.1 | 345, 236 |
| 5 generated rule sets | 1.45, 2.09 | 7.9, 12.2 | 331, 170 |
| all 21 rule sets | 1.50, 1.88 | 6.4, 7.2 | 341, 218 |
| the 11 of them with over 500,000 states | 1.51, 1.98 | 8.1, 10.5 | 288, 160 |
| 7 other generated inputs | 1.80, 1.87 | 9.0, 10.4 | 466, 365 |

The target of twice the peer on one thread is missed, and so is that of 120 bytes a state on five of the six large samples. On Snort dot-star
the rows take 38 bytes a state and the index 64. Several samples of under 700,000 states became up to 16% slower on 16 threads, and `layered` 6%
on one.

On 16 threads, a third of the processor time goes to waiting at barriers, and the rounds gain only 3.5 times over one thread.

These gained nothing beyond the noise:
- Letting the packer's next probe start before the comparisons of the last one end. It waits for the candidate row instead.
- Index partitions of one chunk, or a slot for each target at half the density, for faster lookups on 16 threads.

Not built: writing the output through a mapping from several threads. It would help only where the sync is free.

## Release 0.3.0 against the peer

Times are wall times of whole processes, verification included, with files in `/dev/shm`: the median and range of three alternating
runs with equal digests. The machine is virtual, with 32 AMD EPYC cores on a shared host, and ran four one-thread processes at a time.
Generated inputs have seed 77. "Bytes" is the highest peak resident size, per input state.

### Speedup over the peer

The geometric mean and the lowest value of the inputs in the next two sections:

| inputs | 1 thread | lowest | 16 threads | lowest |
| --- | ---: | ---: | ---: | ---: |
| 16 compiled rule sets | 1.82 | 1.33 | 6.1 | 2.2 |
| 5 generated rule sets | 2.09 | 1.71 | 12.2 | 10.2 |
| all 21 rule sets | 1.88 | 1.33 | 7.2 | 2.2 |
| the 11 of them with over 500,000 states | 1.98 | 1.41 | 10.5 | 7.8 |
| 7 other generated inputs | 1.87 | 0.82 | 10.4 | 4.5 |

### Compiled public rule sets

| input, states | peer, ms | 1 thread, ms | speedup | bytes | 16 threads, ms | speedup | bytes |
| --- | --- | --- | ---: | ---: | --- | ---: | ---: |
| ET Open mixed, 2.2M | 7703 (7669-7769) | 3116 (3112-3279) | 2.47 | 136 | 555 (518-558) | 13.9 | 176 |
| Snort bounded repeats, 2.4M | 3183 (3108-3384) | 1552 (1539-1776) | 2.05 | 104 | 398 (381-412) | 8.0 | 153 |
| ET Open bounded repeats, 896k | 1909 (1862-1964) | 895 (886-932) | 2.13 | 142 | 223 (208-224) | 8.6 | 245 |
| ET Open dot-star, 725k | 1433 (1414-1539) | 744 (707-808) | 1.93 | 172 | 138 (136-141) | 10.4 | 269 |
| Snort dot-star, 736k | 1550 (1507-1575) | 1102 (1096-1153) | 1.41 | 213 | 197 (191-199) | 7.9 | 322 |
| ET Open mixed, 619k | 1462 (1453-1472) | 908 (901-932) | 1.61 | 173 | 188 (181-198) | 7.8 | 301 |
| Snort mixed, 452k | 986 (981-988) | 468 (459-484) | 2.11 | 162 | 155 (152-159) | 6.4 | 339 |
| L7-filter, 368k | 778 (757-805) | 386 (371-412) | 2.02 | 211 | 93 (77-94) | 8.4 | 440 |
| ET Open exploit kits, 354k | 985 (973-1002) | 554 (551-578) | 1.78 | 213 | 118 (111-118) | 8.3 | 439 |
| YARA strings, 344k | 1016 (934-1032) | 507 (493-598) | 2.00 | 207 | 117 (114-124) | 8.7 | 478 |
| ET Open contents, 270k | 711 (658-720) | 420 (399-421) | 1.69 | 233 | 112 (107-115) | 6.3 | 608 |
| Zeek protocols, 149k | 300 (298-303) | 129 (119-142) | 2.33 | 254 | 67 (66-69) | 4.5 | 677 |
| ET Open web injection, 105k | 157 (156-160) | 83 (83-86) | 1.89 | 340 | 41 (35-46) | 3.8 | 633 |
| Zeek long offset, 65k | 140 (129-159) | 96 (81-101) | 1.46 | 459 | 52 (51-59) | 2.7 | 807 |
| Snort contents, 46k | 105 (99-111) | 76 (73-85) | 1.38 | 644 | 38 (35-40) | 2.8 | 917 |
| ET Open anchored, 29k | 52 (46-53) | 39 (32-48) | 1.33 | 791 | 24 (23-29) | 2.2 | 927 |

### Generated inputs

Names in code font are [families of `dfamin generate`](../docs/reference/generators.md). A and B are two independent generators, which are not
part of this project.

| input, states | peer, ms | 1 thread, ms | speedup | bytes | 16 threads, ms | speedup | bytes |
| --- | --- | --- | ---: | ---: | --- | ---: | ---: |
| `ids`, 1M | 4781 (4186-4858) | 1753 (1740-1845) | 2.73 | 215 | 290 (288-305) | 16.5 | 290 |
| `ids`, 1M, hashed | 5640 (5002-6372) | 2615 (2587-2751) | 2.16 | 239 | 421 (383-428) | 13.4 | 425 |
| IDS rules A, 1M | 3056 (2904-3096) | 1547 (1438-1652) | 1.98 | 156 | 295 (289-301) | 10.4 | 248 |
| IDS rules B, 1M | 2402 (2327-2413) | 1195 (1168-1210) | 2.01 | 120 | 236 (235-248) | 10.2 | 227 |
| IDS rules B, 9M | 25247 (24399-25791) | 14762 (14680-14894) | 1.71 | 146 | 2137 (2125-2140) | 11.8 | 169 |
| `mixed`, 1M | 2071 (2042-2081) | 989 (986-1031) | 2.09 | 127 | 227 (225-246) | 9.1 | 225 |
| `random`, 1M | 6950 (6518-7387) | 1870 (1798-2067) | 3.72 | 669 | 325 (303-329) | 21.4 | 896 |
| `layered`, 1M | 5597 (5304-6137) | 3861 (3676-3878) | 1.45 | 916 | 726 (684-733) | 7.7 | 1150 |
| sink A, 1M | 5289 (4904-6177) | 1737 (1709-1811) | 3.04 | 475 | 269 (264-292) | 19.7 | 688 |
| sink B, 1M | 3201 (3173-3443) | 1786 (1782-1827) | 1.79 | 188 | 234 (230-245) | 13.7 | 264 |
| chain A, with random back edges, 1M | 4365 (3790-4415) | 5292 (5282-5566) | 0.82 | 681 | 975 (974-988) | 4.5 | 984 |
| chain B, 1M | 2207 (2152-2208) | 1423 (1397-1508) | 1.55 | 182 | 294 (289-306) | 7.5 | 266 |
