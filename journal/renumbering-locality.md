# A cheaper renumbering, and why it is not half

## Problem
With 0.5.0 on 400 machines, sharded `product` took 26 s to renumber and 26 to 30 s to restore and check its numbering, and its upload 7 s more than the native one.
**The goal was to halve both steps. That was missed:** restoring and checking send 25 to 40% less and take 13 to 24% less processor time, and the gain of the load is within the noise of whole jobs.

Counts are exact. Times are processor ns a state on a virtual Xeon with a load of 100 to 200 on 32 cores. They are single runs unless stated, and vary by 15% or more.
A *part* is a 760th of 2 billion states, the share of one rank.

## Result
`traffic-benchmark --ranks 32`, before / after, with equal digests. Its bytes omit storage. Restoring and checking took 36 operations and now take 28, and the load takes 2 fewer.

| input | load: ns | restoring and checking: bytes | ns |
| --- | ---: | ---: | ---: |
| `product`, sharded, 10 million | 1,639 / 1,472 | 23.0 / 15.2 | 1,066 / 856 |
| `ids`, hashed, 5 million | 1,402 / 1,333 | 28.9 / 17.2 | 1,387 / 1,137 |
| `ids`, interleaved, 5 million | 1,503 / 1,605 | 19.5 / 14.6 | 896 / 685 |
| second generator's `sink`, 10 million | 1,532 / 1,671 | 16.2 / 10.0 | 823 / 718 |

Sharded `product` with 24 million states on 16 local nodes that share four cores, in three alternating runs. The figures are those of a mean node. The new program also reads the result back.

| | 0.5.0 | now |
| --- | --- | --- |
| load, processor s | 1.91, 2.33, 1.96 | 1.92, 1.93, 1.75 |
| restoring and checking, processor s | 1.85, 1.85, 2.20 | 1.82, 1.68, 1.70 |
| the same, MB sent without storage | 33.9 | 21.8 |

## Each change by itself
| change | before | after |
| --- | ---: | ---: |
| The number of an output state stays on the rank of its first internal member, and only members that are not the smallest are scattered. Sharded `product`. | 11.3 bytes, 18 operations | 7.3, 13 |
| The check gets each internal piece on the rank that has the numbers of its states. | 9.6 bytes | 5.8 |
| A rank keeps the internal datasets that it reads or writes. Reads of the internal input, output and state map, and of both permutations, by count from the code. | 2, 3, 3, 2 and 1 | 1, 1, 0, 1 and 0 |
| The check reads the user's output by segment. On 400 machines, a range of positions has a small piece of every rank. Not timed there. | about 760 segments a rank | about 15 |
| The loops of the scattered targets are split, so that most of them vectorize. The bytes are the same. Encoding / decoding a part in pieces of 865 rows. | 238 / 104 ns | 193 / 79 |
| The multiset hash keeps its product in registers. | 125 ns | 55 |
| A hash of a piece's own targets shares its expansion with the checksum. | 104 ns | 91 |
| Groups of ranks sort eight times the sample and thin it. The busiest of 32 ranks against the mean, by the bytes of its permutation. | 1.14 | 1.05 |
| The uploader's threads copy rows straight into the sorted window. Copying, for a part of sharded `ids`. | 132 ns | about 85 |
| The uploader's first trial keeps its compressed pieces. Peak for a part of sharded `product`. | 180 MB | 140 |

The cache [went too far](bugs/engine/resumed-verifier-accepts-unread-internal-result.md): the verifier reads the internal output and state map from storage again, which these figures do not include.

A test of the check had been weaker than it looked: it stored a mutated state map in other pieces, whose digest differs whatever the values.

## What failed
| idea | result |
| --- | --- |
| Translating the output on the ranks that wrote it, which saves a read and a lookup. | Their chunks are far apart in the order. A window's piece then takes 51 bytes a row in place of 38. |
| Splitting a sorted piece with `compose_rows`. | Only 1 to 6% of the references cross a bucket, but their chains are long: 4 to 27% of the rows stayed within its budget. |
| Other zstd parameters. Its streams are about 135 of the 193 ns. | Without a search for matches it saves 80 ns and adds 3.3 bytes. That needs an experimental parameter. |
| Three or four batches and buckets in place of two, for fewer fresh pages. | They add 45 or 95 ns and 1 or 2 bytes. Locally, the verifier's peak was higher than that of the sort anyway. |
| Sorting the rows of a message. | 106 ns, and no fewer bytes on `product`. |

We had expected the lookups to dominate the check. The only trace that suggested it had a third of its fragments unreachable. On 100 healthy machines, the ranks waited 0.8 s for lookups in the whole verification.

## What stands in the way
These are from 500 million sharded states on 100 machines, with the first five changes: the load took 15.9 s, and restoring, checking and reading back 11.0.

1. **A row has 11 distinct targets on each rank,** which take 27 to 30 of its 32 to 38 bytes. It is stored, read, shuffled, stored as output and read back twice.
2. **A row is packed three times and an output row a fourth,** at 100 to 200 ns each, and no other function has over a fifth of a step. zstd and the clearing of fresh pages were the other large entries of the profile.
3. **The shuffle and the sort cannot be stolen.** From the median node to the last, they waited 5.4 of their 12.5 s.

Not built:

- A node could keep the segments that it has received, and so save the read of the input. That needs memory that an idle node holds and a job can take back, and an assignment of pieces by holder.
- The input could be checked right after the sort. That frees its cache, and saves its second read after a recovery. But it adds about ten operations, and a digest that ties the permutation across a commit.
- The read-back could compare hashes of bytes that the check took from memory. The verifier would then no longer read the result from storage itself.

A native edge list takes the client 317 ns a row: 112 in the kernel's copy, 95 in the packer and 42 to check the records. We found nothing to cut there.
