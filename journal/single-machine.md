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
above, gives 2.06 and 11. That selects among runs, so the [manual](../docs/single-machine.md) has one later, complete series instead:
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
