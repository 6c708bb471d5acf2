# One compact edge index, in memory or on disk

## Problem
With 50 million states, a node of 8 GiB has 143 bytes for each. In 0.2.0 the input rows, the edge index, the subscriptions and the
hash rounds' copy of the index alone took 150 to 220.

## What a rank holds at full size
Small inputs mislead here, so we generated the chunks of rank 0 of a job with 2 billion states, and indexed them without the other ranks.
Counts are per state of the rank.

| generator | ranks | patches | runs | distinct targets | aligned groups of 16 that hold them | symbol sets |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `ids` | 800 | 6.0 | 8.4 | 2.62 | 0.31 | 76 |
| first independent | 800 | 6.7 | 9.0 | 1.95 | 0.16 | 64 |
| second independent | 800 | 4.1 | 5.7 | 1.85 | 0.16 | 206 |
| second independent | 80 | 4.2 | 5.9 | 1.87 | 0.16 | 251 |

So targets come in dense ranges, and 20 bits for a symbol set were 12 too many.

## Result
Allocated bytes a state, the allocator's rounding included:

| generator, ranks | index: 0.2.0, now | subscriptions and in-degrees | hash rounds' runs and digit lists | total |
| --- | --- | --- | --- | --- |
| `ids`, 800 | 86, 62 | 12.7, 5.5 | 82, 1.5 | 181, 69 |
| first independent, 800 | 94, 59 | 12.5, 4.9 | 81, 1.8 | 188, 65 |
| second independent, 800 | 59, 43 | 12.7, 5.4 | 52, 1.6 | 124, 50 |
| second independent, 80 | 64, 43 | 12.1, 4.5 | 54, 1.8 | 130, 50 |

These lack the lists that other ranks' requests would cause. By the counts above, those shrank from about 11 to 3 bytes a state.

| change | gain by itself |
| --- | --- |
| An entry is as many bytes as its partition needs, and a directory slot has up to 12 entries instead of 6. | 10.4 to about 7.2 bytes a run; lookups as fast as before (50 to 70 ns a target, against 63 to 88) |
| A subscription is a rank and a mask of 16 states. | 8 bytes a state. Requests take a sixth of the memory. |
| Hash rounds sweep the index. A flag marks the first run of each target, so the digits are read in sequence. | the copy, and 30 to 80 ns a state for making it |
| Digits are copied by ranges. | one step for about five digits, instead of a random read for each |
| A run on one symbol does not wait for the comparisons of the run before. | finding runs: 0.31 of the time on the first independent generator, 0.66 on compiled rule sets |

- **Wrong guess:** the requests would also be smaller on the wire. The record codec had compressed the old ones to under a byte, so the
  index phase now sends 1.1 bytes a state instead of 0.3 (4 local nodes, 9 million states). That is 1% of a job's traffic.
- **Wrong guess** ([hash-rounds.md](hash-rounds.md)): the difference array must stay in the first-level cache. Neighboring targets have
  neighboring sources, so the sweep is as fast on 25 million states as on 2.5 million. It is bound by its instructions.

Nanoseconds a state for the sums of one hash round, on an overloaded machine: the range of three runs for the copy, and single runs beside them. The old figures omit
its gathering of the digits to send.

| generator, 800 ranks | copy grouped by source (last in b906ad4) | sweep, shifting one word | sweep, a load per field |
| --- | --- | --- | --- |
| `ids` | 12.6 to 25.3 | 20.2 | 18.9 |
| first independent | 13.3 to 17.6 | 15.4 | 14.2 |
| second independent | 8.3 to 9.8 | 14.5 | 8.5 |

So the kernel is no faster than before. It only needs no copy.

Not built:
- Runs in source order during the hash rounds, sorted only afterwards. That needs a hash table of the distinct targets: 20 to 40 bytes a state.
- A bitmap of the targets with an offset for each. It saves 3 bytes a state here, and takes 21 bytes a run on random targets.

## On disk
Scratch files are read with `pread`, not mapped: a mapping cannot be checksummed, and reports a failing disk by a signal. The directories
stay in memory, so a lookup is one read, and ascending lookups share it. The second independent generator on one of 80 ranks, with the files in
the page cache:

| budget, bytes a state | index in memory, bytes a state | lookup of one target in 32, ns | hash round, ns a state |
| --- | ---: | ---: | ---: |
| ample | 43 | 55 | about 10 |
| 100 | 22 | 179 | 18 |
| 1 | 1 | 323 | 21 |

The unsorted runs take 8 bytes each. Beyond a limit, all buckets are appended to a file. A dense partition is then sorted in two passes
over its records, so its unsorted form is never in memory at once.

Whole jobs of the second independent generator on two local nodes with 12 million states each, with the right digest and equal numbering. The
machine was busy, and held the files in its page cache. The first two rows alternated.

| the job's share of the limit, bytes a state | seconds | processor seconds | recoveries |
| ---: | --- | --- | ---: |
| 594 | 20.6, 19.2, 20.5 | 66, 70, 68 | 0 |
| 125 | 22.5, 17.0, 17.7 | 74, 68, 68 | 0 |
| 70, with admission disabled and a heap profiler | 31.6 | 106 | 1 |

- **Wrong guess:** 80 bytes a state would do for the rounds. `ids` ran out of memory, so it is 96. A jump takes about 100 with small batches, so
  the index makes room for 120 before one starts.
- At first a cached index ignored a lower budget, so each node could have cost the job one of its retries.
- On 4 machines with 50 million states each and the whole index on disk, ranks waited for 40% of a jump. Reading the pages of a batch of lookups
  concurrently is untried.

## The digit exchange
**Wrong guess:** the owners of popular targets send 12 to 26 times the mean. We had extrapolated that from the requests of one rank. From 32
of 800 ranks, and from all of 64 ranks on compiled rule sets:

| input | busiest owner | distinct targets a rank, millions: alone, in groups of 2, 8, 32 |
| --- | --- | --- |
| `ids` | 2.4 times the mean | 6.6, 6.0, 5.2, 4.3 |
| first independent | 2.2 | 5.0, 3.9, 3.0, 2.7 |
| second independent | 1.5 | 4.8, 4.0, 3.1, 2.7 |
| ET Open mixed, dot-star rules, L7-filter | 1.0 to 1.1 times the busiest subscriber | |
| ET Open contents, YARA strings | 8.8, 11.2 | |

Products of rules spread their popular states over all copies. Pure Aho-Corasick automata do not. So relays are used only above a ratio of 3,
and have not run on real machines.

The ranks of a node always share their requests, which saves 8 to 21% of the digits with 2 threads and 20 to 40% with 8. The changes of
ordinary rounds still go to each rank.

On 100 machines, a rank spent 0.11 s of each pass in the write of its digits without computing. That write now has its own thread.
