# Collecting the certificate of sweep rounds

## Problem
A sweep round splits by a closure or a path hash, so the verifier needs the solution of that round's equation. Jumps stored
16 bytes a state each. A rule set has 10 to 15 such rounds, and a stored byte costs about 0.24 s of a 60 s job.

All figures are per input state, from `traffic-benchmark` with 64 ranks on three inputs of 9 million states:
`generate product`, the second workload generator, and `generate ids`, in this order. They precede the bit-plane coding of `encode_records`.

## The format
| option | why it was chosen or not |
| --- | --- |
| **Sparse records of blocks, inherited through the lineage** | Chosen. 0.8 / 0.7 / 1.2 records, in 1.7 / 1.8 / 3.6 bytes. |
| Records of states | Not built. A failed path hash on a deep input would store a record for most states, where it has few blocks. |
| A word as one equation, with values at its inner positions | The first draft. Inner values are not constant on the round's blocks, so they needed records of states and a second check. |
| **A word as a cycle of lanes, all of which enter the fingerprint** | Chosen. Every value belongs to a block, and one check covers symbols, several counters and words. |
| An absent path value means 0 | Unsound unless the verifier knows which states are read. So the values that are read are explicit, zeros included. |
| A second format for jumps | Deleted. A jump's depth is a *floor* record, which closures leave at 0. |

## Who adds a record
The first version let each rank add the records of its own states, and removed repetitions only within the rank. The members of a block lie on
many ranks, so that was close to one record a state. One bit in each reply to a key now elects a rank. The order of the ranks starts at
the owner: from rank 0, the low ranks would write all records of large blocks.

| bytes | each rank | elected |
| --- | --- | --- |
| records in the log | 10.5 / 5.5 / 11.4 | 3.5 / 2.9 / 5.1 |
| records sent in the numbering | 10.8 / 5.1 / 8.4 | 3.8 / 1.5 / 2.5 |
| keys and replies | 32.8 / 26.3 / 43.1 | 33.5 / 26.8 / 43.5 |

Path hashes and jumps have no election. The elected member of a block need not be one that is read, and their records take under 0.3 bytes on these inputs.

Not built:
- **Let the subblock with the smallest member keep the number.** Records would never move, but a chain would get a lineage as deep as its rounds.
- **Log by state in place of block.** That saves the sort, but a record that leaves its rank needs the block anyway, which costs about 2.8 bytes more unsorted.
- **Prune the records that no open state reads.** The prototype gained at most 1.1 stored bytes, about 0.3 s. It needs a sweep over the output and an exchange, which
  cost about as much. Only the free cases are pruned: a last round without a split, addends of singletons, distances of length 0, and path values that nobody reads.

## The numbering
It took 8 exchanges and 2 gathers, with hash tables for the distinct blocks of each slice. It now takes 4 exchanges and 1 gather, records included:
- A proposal names a chunk in place of a state, because a chunk has one owner.
- Each rank sends the counts of its chunks to all ranks, within the lookups. That replaces the scan, at under 0.1 bytes a state on 800 ranks (computed).
- The start state travels in two summaries.

| change | gain |
| --- | --- |
| all of the above | It sends 9.2 / 5.8 / 6.1 bytes, of which 5.4 / 4.3 / 3.6 are not records. |
| ordering the records of a chunk in a dense array, in place of a sort | 25 ns (`product`) to 45 ns (`ids`) |
| branch-free loops for distinct blocks and flags | up to 25 ns (`product`); nothing on `ids` |

The step takes about 245 ns on a machine with a load of 90 on 32 cores. 45 of those sort, and most of the rest is the record codec and first touches of pages.

Slices are ranges of blocks, not of states: a block's proposals and records then meet in one slice, and the owners keep arrays for that slice only.

## A fault found by reading
The log first took the records of a round as one section. With 60 million states on a rank that can exceed the largest segment, 255 MiB. Runs are now logged one by one.
