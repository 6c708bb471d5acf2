# The memory of the rounds

## Problem
The partition, the fingerprints and the member index took 57 bytes a state, and the keys of the widest round another 119. Neither
obeyed the memory limit. A key existed in the combiner, the outbox, the inbox and the sorter at once, and those buffers stayed allocated.

## Options for a wide round
| option | why not |
| --- | --- |
| Stream the keys into a hash table at the owner. | The table holds every distinct key, about 34 bytes a state after hash rounds. |
| Number each slice before the next is sent. | The largest subblock of a spread block is known only after its last slice, so numbers would be provisional. |
| Scan the fingerprints once for each slice. | Their 16 bytes a state would stay allocated, which is about what the keys take. |
| **Group each slice, and number once.** | Chosen. The sender frees 20 bytes a key, and the receiver keeps 4, and 8 a subblock. The order of the blocks is unchanged. |

## Result
Bytes a state:

| structure | before | after |
| --- | --- | --- |
| block, parent block, state and position | 20 | 14: states and positions are offsets within a chunk |
| fingerprints, and the member index | 16 and up to 10, always | the same, but freed during a wide round. Round 0 needs neither. |
| the changes of a round | 16 for each | 8, in pages |
| the log | 8 for each change, until the next cut | compressed at once, and stored every 8 MiB |

Allocated bytes a state, counted in `malloc`, with 9 million states on 8 ranks that send a cluster's messages but keep no log.
*Other* is the input rows, the edge index and the subscriptions. 50,000 records are 4% of a rank's states.

| input | other | rounds at their peak, 50,000 records an exchange | without a limit | in the last round |
| --- | ---: | ---: | ---: | ---: |
| the second independent generator's `ids` | 48 | 57 | 66 | 50 |
| the first one's | 55 | 63 | 80 | 52 |
| our `ids` | 80 | 61 | 69 | 48 |

We had aimed at 13 to 25 resident bytes a state, and 16 a block. Two savings of about 4 each remain. Fingerprints of 96 bits
would weaken the collision bound. A member index of 4-byte entries would not lower the peak, in which it is freed.

## Speed: no gain
We expected the smaller structures to be faster. They are not. Milliseconds in the rounds of `minimize --jumps off`, as the median
of three runs on an idle machine:

| input | one thread, 0.2.0 | after | 16 threads, 0.2.0 | after |
| --- | ---: | ---: | ---: | ---: |
| ET mixed, large | 1,626 | 1,522 | 263 | 287 |
| Snort bounded repeats | 437 | 481 | 193 | 207 |
| ET dot-star | 286 | 250 | 52 | 59 |
| our `ids`, 2 million states | 1,959 | 2,148 | 370 | 410 |

That build had the new edge index, and still the bitmap below. Without hash rounds, these inputs take 3 to 20 touches a state, and no function has a fifth
of the time. A real gain needs fewer touches, and so rounds that are not Moore's, with another certificate.

| attempt | result |
| --- | --- |
| combining adjacent states with equal keys first | Removed. It left 74 to 96% of them, which the table then combined anyway. |
| a bitmap of the marked positions, in place of a sorted list (last in b8c9dde) | Equal in wide rounds. In sparse ones it added two cache misses a run, and doubled the time of the additions. Reverted. |
| a key table of 2^17 entries; pages of 2^16 or 2^20 keys | within the noise |
| keeping the fingerprints allocated in wide rounds | up to 6% faster, and up to 30 MB more at the peak |
| hash rounds for these inputs | 6% and 36% less on the first, and 130% and 23% more on the second |
| batches for these inputs | no gain on 16 threads |
