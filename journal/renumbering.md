# Renumbering scattered inputs

## Problem
Every structure of the engine is proportional to the patches of the packed rows. A numbering by hash separates similar rows. With 2 billion `ids`
states a row then has 60.5 patches and takes 239 bytes, against 6.0 and 19 in the native numbering. With 300 million states on 100 machines,
release 0.2.0 took 312 s for `ids --numbering hashed`, and held 1,300 bytes a state.

Unless stated, figures are for a whole job on 8 threads with the messages and encodings of a cluster, the uploader included. Counts are exact.
Times are processor ns a state from single runs on a loaded machine, and vary by about 20%.

## Design
A prototype had compared orders: sorting rows by their targets won over tree orders, min-hashing and a dictionary of hot rows. The stage wraps the
unchanged engine and verifier ([numbering.md](../docs/reference/numbering.md)). `ids` with 9 million states, whose uploader sorted windows of 1/32 of them:

| step | ns | bytes sent | bytes stored | operations |
| --- | ---: | ---: | ---: | ---: |
| upload | 1,469 | | 20 | |
| decision and splitters | 230 | 1 | | 9 |
| shuffle | 734 | 18 | | 5 |
| sort, and the permutation | 844 | 3 | 3 | 2 |
| translating the rows | 196 | 3 | 5 | 19 |
| engine and verifier | 4,015 | 61 | 26 | 1,938 |
| the user's result | 936 | 10 | 24 | 59 |
| its check | 920 | 10 | | 74 |
| **`sharded`, renumbered** | 9,346 | 105 | 79 | 2,107 |
| `sharded`, not renumbered | 9,706 | 136 | 133 | 2,034 |
| native | 4,953 | 57 | 55 | 1,329 |

Small inputs understate the gain, because their scattered rows still share most targets: this one has 15 patches a row. The 600 further
operations of both `sharded` runs were the search for reachable states. Larger batches for packed rows later cut the stage's own from 168 to 131, and one-sided lookups to about 90.
The four sweeps of the check have no barrier between them.

| input, 2 million states unless stated | ns, as it is / renumbered | bytes sent | peak bytes |
| --- | ---: | ---: | ---: |
| first independent generator, sharded | 6,845 / 6,089 | 96 / 93 | 423 / 282 |
| second independent generator, sharded | 12,132 / 7,892 | 205 / 129 | 651 / 525 |
| the same, 9 million | 14,951 / 10,794 | 273 / 186 | 631 / 443 |
| et_mixed_large, random | 9,152 / 7,843 | 137 / 137 | 686 / 287 |
| `mixed`, hashed, 9 million on 16 threads | 9,174 / 6,393 | 212 / 115 | 306 / 177 |
| snort_bounded_repeat, random | 4,397 / 5,622 | 124 / 152 | 220 / 219 |
| `ids`, native | 5,073 / 9,273 | 77 / 123 | 315 / 813 |

## When to renumber
The last two rows show that a wrong decision is expensive. Sorting a sample of a fixed size would show too little at 2 billion states, so the
sample is a fixed share, 1/64, and is sorted by the code of the real shuffle. It costs a native input 20 to 45 ns and 0.4 bytes a state.

| input | patches `u` | lines `l` | sorted `s` | renumbered |
| --- | ---: | ---: | ---: | --- |
| `ids`, native, 500 million | 6.0 | 0.6 | 3.7 | no |
| first independent generator, native, 500 million | 6.7 | 0.6 | 4.1 | no |
| `ids`, depth-first, 20 million | 5.6 | 1.5 | 3.8 | no |
| `ids`, interleaved, 20 million | 13.7 | 3.3 | 5.2 | yes |
| `ids`, sharded, 500 million | 31.2 | 18.1 | 6.3 | yes |
| `mixed`, hashed, 500 million | 9.6 | 9.3 | 6.2 | yes |
| product of two samples, breadth-first / sharded, 3 million | 5.9 / 28.1 | 0.5 / 14.6 | 5.3 / 10.4 | no / if larger |
| `sink`, `random` | 42.6, 64 | 12, 21 | 42.4, 64 | no |

The first rule, `u >= 6 + 1.5 s`, missed most inputs of 2 million states: a whole input sorts to about 2 patches a row when its sample has 5 to 10.
The second, `u >= 3 + 1.25 s` (commit 5b11467), still missed hashed `mixed`, and no constants could help: its ratio `u / s` is that of native `ids`. A
scattered patch cost 0.3 to 0.7 µs and a local one about 0.1, so the rule now counts the cache lines of the targets too.

In `minimize`, inputs of 2 million states neither gained nor lost, and those of 9 million gained 11 to 25% of the processor time. Hence the minimum of 2^22.

## Sorted storage
One part of 5 million rows, of 2 billion `ids` states:

| uploader's window | bytes a row, sharded / hashed | peak memory, MB |
| --- | ---: | ---: |
| none | not measured / 239 | |
| **768 MiB** | 53 / 59 | 700 |
| 1.5 GiB | 47 / 48 | 1,330 |

On the virtual machines, the first touch of memory takes 4 to 6 ns a byte. By that estimate the larger window costs what its bytes save.

Sorted rows still need the packer's search: with 2 probes in place of 16 they took 88 bytes in place of 58.5, and with 32 they took 58.0. A
direct-mapped table of targets without branches, in place of an exact one, cut the encoding from 430-510 to 310 ns a row at the same size.

The prototype built the output from the input's pieces, which needs the input again and 8 to 14 lookups a row. Dividing the internal output by
window needs about 5 bytes of lookups a row, and gives an unsorted input a sorted output too. Ranks store their pieces themselves, so there is no
second shuffle.

## The check
An exact check would look up every patch of the user's input. Multiset hashes need lookups only on the internal side. The prototype's
sum of mixed words had no proof. A product of linear factors has one, but its error grows with the row count, so it takes three points modulo 2^61 - 1.
Reducing each row to three sums first keeps that at 27 wide multiplications a row. A model that did not write the proof has reviewed it. It asked that the
check expand rows and look up states with the verifier's code, because a fault in a shared translation would cancel.

## Real machines
`ids` with 500 million states on 100 machines of 2 cores, as edge lists. These are seconds of one run each, of commit 7dd4e13:

| | native | `sharded` |
| --- | ---: | ---: |
| upload | 11 | 21 |
| load, with the sort | 2.0 | 19.4 |
| reachability and index | 3.7 | 9.4 |
| rounds | 33.0 | 48.7 |
| output and verification, with the translation and its check | 21.0 | 39.8 |
| **total** | 71 | 139 |
| download, all machines at once | 7.0 | 12.3 |

That misses the goal of 1.5 times the native job. The decision cost the native one 0.6 s. Only the native numbering qualified for the early jump, so the
other ran 633 rounds in place of 73. The trace also showed that the check read the input from storage again, which cost 2 s, and that each batch
waited for the slowest machine. Both were repaired afterwards.

## Making the stage cheaper
On 400 machines the stage cost 73 s. A byte a state costs 1/16 s there, and storage sends 2.2 times its content. A permuted row of 48 bytes is
stored, read and shuffled as input (12.6 s), and stored and read back as output (about 9 s). The stage's 5.4 µs a state cost the mean rank 13 s, and its 73
operations 6 s. So the roofline was about 41 s, and the rest was the uploader's sort, stragglers and skew. **The goal of halving the cost was missed.**

Unless stated, these figures are for 2.5 million consecutive rows of `sharded` with 2 billion states. Times are processor ns a row with AVX2, from single runs on a loaded machine.

| change | before | after |
| --- | ---: | ---: |
| The packer compares one-byte fingerprints. Native pieces grow by 0.2 to 0.3%, and et_mixed_large from 1.06 to 1.10 bytes a row. | 480 ns | 263 |
| A cache of targets replaces the table, whose indexes were coded twice: encoding / decoding. | 552 / 244 ns | 250 / 151 |
| The cache holds prefixes, and each piece chooses their length. Hashed numberings neither gain nor lose. | 48.1 bytes | 41.2 |
| The same, for a sample of et_mixed_large in a sharded numbering. | 31.1 bytes | 27.5 |
| The sort's pivot is the majority of up to 27 rows (best of five runs). | 355 ns | 309 |
| The shuffle splits a sorted piece without packing its rows again. | 1,116 ns, 42.4 bytes | 828, 43.2 |
| The state map is scattered once, as distances from the smallest members (8 million hashed states). | 23 operations, 12.4 bytes | 18, 10.8 |
| The check locates its eight datasets in two steps. | 28 operations | 14 |

Splitting loses if a batch spans many of the uploader's windows, because packing again merges them: with 25 windows a batch, 36 bytes were sent in place of 27.

Each batch of the shuffle was a quarter of a sorted window, so 97% of its rows went to one quarter of the ranks, the same for all senders. Ranks now start
at different batches. A part of the download overlapped 2.2 windows of 2^22 states on average, to get the rows of 1.2. Windows now are the parts.

With 8 million hashed states on 4 ranks, the stage took 5,686, 5,182 and 5,374 ns a state before, and in alternating runs 4,528, 4,164 and 3,793 after.
These are seconds of single runs with 500 million states on the same 100 machines, whose speed varies by about 15%. The prefixes came later.

| | before | after |
| --- | ---: | ---: |
| upload | 15.8 | 15.1 |
| load | 20.4 | 15.8 |
| of which the shuffle | 8.5 | 4.7 |
| of which the sort | 4.3 | 4.0 |
| translating the output, now with stealing | 9.0 | 5.2 |
| hashing the rows in the check, likewise | 7.0 | 5.4 |
| download | 14.1 | 11.6 |

The upload barely gained, although the uploader's processor time fell by a fifth here. We have no profile of it on those machines; the first touch of the window and the
stored bytes are the suspects. Smaller windows do not help: limits of 384, 200 and 96 MiB took 54, 63 and 72 bytes a row in place of 48.

## Not done
- A node could keep the segments that it has received, and so save the read of the input: 2.7 s on 100 machines.
- The sort waits for the slowest rank, which takes twice the mean. Its buckets cannot be stolen.
- Rows with one or two distinct targets, such as those of bounded repeats, keep a scattered order, and send three times the native bytes. A second
  numbering in the preorder of the search forest repaired that in a prototype.
- The sort has no checkpoint inside it, nor has the translation of the result or its check. Storing the shuffled rows would send
  95 bytes a state, or 6 s in every job, to save about 9 s after a fault in the next few seconds.

## One atypical part
The first independent generator's `ids` with 70 million states took 8.7 s to load on 20 machines, where other inputs took under 1 s. The last of its 20 parts
passed the uploader's trial with a gain of 7.2, against the threshold of 4.5. The whole input has 1.5, so the job kept the numbering, and copied all rows to restore the
order of that one part. Trials of our `ids` with 100 million states give 15 (`interleaved`), 39 (`sharded`) and 74 (`hashed`).

The uploader now demands twice the threshold. That makes the copy rarer, but an input with one very scattered part still pays for it. The full remedy is to copy only the
permuted windows, which is not built.
