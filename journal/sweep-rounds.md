# Sweep rounds: one split for two kinds of round

## Problem
Rule sets took 300 to 1,050 rounds on the edge index, and 128 bytes a state. Closures and path hashes need only tens of rounds, which can be forward
sweeps. Those rounds still need keys, a split, dense numbers and a log, and deep inputs still need the index.

All figures are from `traffic-benchmark` on a loaded machine, for 9 million states unless noted. Trust the counts more than the times.

## One split, not two
This decision was reversed: [sweep-split.md](sweep-split.md).

| option | verdict |
| --- | --- |
| a new split for sweeps: slices that are answered at once, with relative numbers | Rejected on paper. A huge block still needs all its slices before its retained subblock is known, and in the first rounds most keys are such. |
| keep the pipeline, and let each array between two steps spill (`SpillStore`) | Chosen. It writes about twice the scratch bytes of the first option, which is less than the rows that the sweeps read. |

The two kinds differ by one flag (`moves_remainders`) and by the holder lists. Sweeps use the index's 128-bit sums: 64 bits would fail a split into 2^31
subblocks with a probability of about 12%. On four small inputs and one thread, index rounds took the time of 0.4.0 within the noise of 20%.

With a budget of 46 bytes a state on 2 ranks, the heap of the sweep rounds peaked at 45 (`product`) and 44 (an independent generator).

## What a split sends and logs
64 ranks, in bytes a state, before the records were elected and before the codec used bit planes.

| | `product` | `ids` |
| --- | ---: | ---: |
| touched states; keys (counts) | 6.8; 3.6 | 5.0; 3.4 |
| keys whose states keep their block (count) | 1.9 | 1.6 |
| fingerprints | 17.8 | 25.1 |
| block, size, radius and dictionary index of the keys | 9.8 | 9.4 |
| replies | 5.9 | 8.3 |
| sizes of new blocks | 0.5 | 0.5 |
| log: updates; records | 8.5; 10.5 | 9.3; 11.4 |

Keys that cross the network are sorted by block. Its gain alone was not measured; the estimate is 3 bytes a key.

Not built:
- **Fingerprints of 48 bits in light blocks** would save 4 bytes. A repeat of 1,000 splits blocks into 1,000 parts, which at 2^31 states fails 1% of the attempts.
- **Logging child indexes in place of blocks** would save about 6 stored bytes, but a replay would take two exchanges for each level of the lineage.
- **A radius relative to the key's** would save about 1.5 bytes.

## The size of a page of keys
`product` on 6 ranks, with the variants running side by side.

| keys a page | sweep, ns a state | split, ns | bytes |
| --- | ---: | ---: | ---: |
| 2^20 | 455 | 635 | 17.0 |
| **2^17** | 389 | 607 | 18.4 |
| 2^15 | 354 | 722 | 21.4 |
| 2^16, and the receiver sorts without combining first | 351 | 702 | 19.6 |

## When to leave the sweeps
With only the limit of 64 rounds, `layered` (8.4 million states, 4 symbols, depth 3,000) took 238 processor seconds against 49 in 0.4.0. The first guess
was that remainders which never move make every round touch every state. That was wrong: its rounds touch 3%. The time went into path hashes on random
functions, each of which reads most states, and gains just enough to count as a success.

A rule on the growth of the block count cannot tell that input from the narrow last rounds of a rule set, or from a very redundant one. So the rule counts
work: the values of a path hash beyond 16 for each new block of its round are *wasted*.

| input | wasted values a state | touches a state |
| --- | ---: | ---: |
| 13 products of real rule sets with counters | at most 0.25 | 2 to 5 |
| `mixed`, 400,000 states, depth 3,000 | 0.79 after 63 rounds | 3 |
| `layered`, 400,000 states, depth 300 | 1.68 after 22 rounds | under 1 |

The sweeps end once that exceeds 1, or the touches exceed 24. So any input loses at most the regions, 64 sweeps, 25 keys a state, the closures' own bound,
and one path hash beyond those limits. The large `layered` then took 55 processor seconds, against 53 in 0.4.0 (both with system time).

## Scattered targets
The limit of 12 distinct targets a row says nothing for 8 symbols, so shuffled chains took sweep rounds. Their regions, sweeps and the check of their closures
miss the cache on every edge. Counting ranges of 16 targets separates them from the rule sets, in one sampled chunk of each input:

| input | distinct targets a row | ranges a row |
| --- | ---: | ---: |
| `product`, `mixed`, two independent generators | 1.0 to 1.7 | 0.06 to 0.12 |
| a product of Snort rules; `ids` with 64 and 4 symbols | 2.1; 3.4; 1.7 | 0.36; 0.44; 0.68 |
| `literal`, `counter`, `sink` with 8 symbols | 1.4; 1.4; 3.3 | 1.4; 1.4; 3.1 |

With over one range a row, the sweeps start at 2^26 states. They are not omitted altogether: `literal` takes 5 of them in place of 1,001 index rounds, and a round
costs three exchanges on a cluster. The factor 8 is a judgement, not a measured crossover. It also bounds a misjudged rule set, whose ranges may grow with its size.

Processor seconds (user and system) of `minimize --threads 2`, in three alternating runs on a loaded machine. The inputs have 8.5 million states and 8 symbols;
`layered` has 8.4 million, 4 symbols and depth 300.

| input | 0.4.0 | sweep rounds | with this rule |
| --- | ---: | ---: | ---: |
| `counter` | 22.8 to 25.0 | 27.0 to 29.0 | 12.4 to 15.0 |
| `literal` | 14.1 to 16.6 | 26.5 to 30.2 | 13.1 to 16.1 |
| `sink` | 17.8 to 20.3 | 34.9 to 38.2 | 15.2 to 20.2 |
| `layered` | 15.7 to 16.9 | 48.4 to 51.2 | 11.6 to 13.5 |

`mixed` has clustered targets, and still takes 18.8 seconds against 11.4 (single runs).

The estimate cannot see the ranges, so it charges index rounds up to 2^26 states to every input of 2 stored bytes a state or more. That includes `ids`.

## Processor time
The profile is flat: no function of the engine has over 6%, and clearing fresh pages, which follows the peak of the heap, has 5 to 13%. These are shares of `minimize --threads 2`, from
one profile of each variant, run side by side.

| change | `product` | `mixed` |
| --- | ---: | ---: |
| a path hash caches the targets of six symbols, not of one | 1.0% to 1.1% | 7.5% to 4.4% |
| replies get their base in place, without a stalled load from the stack | 0.8% to 0.04% | 0.5% to 0.01% |
| applying a split uses local pointers, and clears the child indexes in the pass that reads them | 3.5% to 2.8% | 2.9% to 2.1% |
| the votes build their bitmap by words | 0.65% to 0.5% | 2.2% to 1.7% |
| rejected: closure packets stay unencoded within one process (coding and copying) | 8.4% to 8.3% | 7.6% to 8.2% |

A packet is copied up to five times on its way, so three times its bytes cost what the coding saves.

## Commits
A cut is committed by a later split, so a fault repeats up to two rounds. Waiting for each commit would add a storage round trip and up to two operations
to every round. That is done only where a rank has 2^23 states, and a round takes seconds anyway.

## Admission
The first estimate, 34 bytes a state and 4 a patch, was fitted to the heap. A real job of 24 million states on two nodes then failed in its first path hash, because
a node also counts its services and the allocator's retained pages. The parent blocks now spill between splits, the radii of the sources are freed
before a sweep, and the estimate has 3 bytes more. That job then completed without a recovery, with limits of 55.5 bytes a state in all.

## What does not fit
Index rounds peaked at 58 bytes a state under a budget of 46 (`mixed`, 8.4 million states, `--jumps off`): 16 are the difference array, which narrow rounds
could replace by a sorted list of terms. A distance jump holds 90 to 120. Skipping a jump for lack of memory would make the numbering depend on the memory.
