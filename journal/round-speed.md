# The speed of the rounds

## Problem
After the work on [memory](round-memory.md) and [batches](round-batches.md), the rounds were slower than in 0.2.0. With 500 million
states of the second independent generator's `ids` on 100 machines, the three wide rounds took 5.8 s in place of 4.3, and the next 134
took 9.9 s in place of 6.9. In `minimize`, a state is touched up to 20 times, and the rounds are the largest phase.

## What the traces showed
| observation | cause |
| --- | --- |
| In round 2, a node's ranks computed for 7 to 171 ms; the mean of 0.2.0 is 11. | Probably page faults: the fingerprints had been freed, and were allocated again. |
| The first exchange of round 1 seems to block for 0.4 s. | Other threads of the process used 0.47 s meanwhile, presumably to store the log of round 0. We found no wait for that write. |
| Some exchanges send six times the usual bytes. | A step of a batch reached hot targets, and was discarded. The backoff then leaves few batches in the first 60 narrow rounds. |
| About 15 exchanges take 100 to 300 ms without any computation. | Not found. 0.2.0 has 2 of them. Mostly all receivers of one relay are late, near the end of a batch. |
| The slowest rank takes five times the mean. | So it did in 0.2.0. The busiest node sends 2 to 3 times the mean. Shorter [runs of chunks](scaling.md) should help, but add traffic. |

## What each change gains
Samples of `perf` are single runs on a loaded machine, in which unchanged functions varied by 10%. They are from `traffic-benchmark --ranks 32`
with 9 million states.

| change | gain |
| --- | --- |
| Free the fingerprints only near the memory limit. | The peak resident size of `minimize` changed by -4 to +4 MB on 14 inputs, so freeing had saved nothing there. |
| The owner omits a key that has the size of its whole block. | On one thread with 2 million states, grouping and numbering fell from 321 to 202 ms (first generator), 330 to 226 (ours) and 224 to 174 (ET mixed, large). |
| Unroll the loops over touched states, and find a candidate key with one comparison. | 12% fewer samples in collecting and combining |
| Prefetch each message when keys are routed and replies are read. | 381 to 171 samples |
| Select the announced subblocks by flags. | 267 to 130 samples |

None changes a block number. No function has over a tenth of the samples of a cluster's rounds.

Milliseconds in the rounds of `minimize`, in two alternating runs on an idle machine. The host disturbed a third, in which all builds took
longer, by up to 15 times. The generated inputs have 2 million states.

| input | one thread, before | the first two changes | the first four | 16 threads, before | the first four |
| --- | --- | --- | --- | --- | --- |
| ET mixed, large | 1,592, 1,439 | 1,358, 1,450 | 1,299, 1,398 | 294, 270 | 242, 257 |
| first generator | 1,410, 1,441 | 1,300, 1,377 | 1,243, 1,286 | 377, 370 | 302, 344 |
| ET dot-star | 229, 233 | 219, 222 | 216, 220 | 58, 58 | 58, 55 |
| second generator | 802, 815 | 800, 854 | 796, 884 | 183, 176 | 162, 176 |
| Snort bounded repeats | 423, 428 | 429, 445 | 425, 466 | 188, 212 | 197, 222 |

The last two gain nothing. As before, a large gain needs fewer touches.

## Batches start later
In the trace, the batches of the first 58 narrow rounds saved no operation, and cost about 1.5 s. Batches now start only after a round that costs
less than two exchanges, or touches under 1 in 512 states. **That is inferred from the trace, and was not timed.** Exchanges and millions of touches
with 9 million states, where early batches fail less often:

| input | exchange cost of | before | after |
| --- | --- | --- | --- |
| second generator | 500 million states | 311, 5.4 | 388, 4.7 |
| | 2 billion | 285, 6.1 | 292, 6.5 |
| ours | 500 million | 1,109, 35.0 | 1,117, 34.8 |
| | 2 billion | 1,132, 41.0 | 1,158, 40.6 |

## What failed
- **Subtracting the most common fingerprint.** A constant changes no split, and the states that have it would count as untouched. We expected a third of
  the touches. With the best constant for each round, ET mixed (large) falls from 19.6 to 11.4 a state, but the three generators only by 3 to 14%,
  and by nothing after hash rounds. It would need another collective operation, and was not built.
- **Prefetching the scans** of fingerprints, members and touched states changed nothing that we could measure.
- **Hash rounds for small inputs** were faster on 3 of 14 inputs, in single runs, and took up to 39% more memory.
- **A higher cost for hot targets in batches.** One transition into a hot target can touch a whole state, so we charged 2 for each beyond
  the 256th. But most of those predecessors are touched anyway, or alone. With the exchange cost of 500 million states:

  | `ids`, 9 million states | exchanges, millions of touches | with the higher cost |
  | --- | --- | --- |
  | second generator | 311, 5.6 | 525, 3.7 |
  | ours | 1,103, 35.8 | 1,237, 33.8 |

  By our estimate, that is at best a tie on 100 machines, and a loss on 400. Both columns also continue a batch while the next step lowers
  its mean cost per round. That rule saved at most 6 exchanges, and was dropped too.
