# The messages and the skew of the verifier's lookups

## Problem

On 400 machines and 2 billion states, the verifier's sweep took 12 s for 1.4 s of a rank's work. With 1,000 nodes and a 17th of the data on each it still took 7 s. The trace booked the
wait as storage, which was wrong: it does not see the lookups of other threads. A node reads only its own output pieces, mostly before the sweep starts.

A throw-away driver verified stored results with a cluster's messages, and counted each call. This is the second independent generator's `ids` with 160 million states on 64 ranks, which have the real 2.5 million states each.
A rank makes each lookup once for each of its four batches.

| lookup | nodes reached, of 32 | bytes a state | the busiest owner, over the mean | the same with stripes |
| --- | ---: | ---: | ---: | ---: |
| state map | 32 | 0.76 | 1.1 | 1.1 |
| states and targets | 32 | 2.26 | 1.3 | 1.2 |
| their parents | 32 | 1.96 | 1.9 | 1.2 |
| level 2 | 32 | 0.30 | 4.2 | 1.4 |
| level 3 | 32 | 0.03 | 10.2 | 1.6 |
| level 4 | 23 | 0.004 | 9.5 | 1.6 |
| levels 5 to 7 | 5, 1, 1 | none to speak of | | |

So there were two causes, which both grow with the node count:

1. **Messages.** Two ranks make about 48 lookups that reach every node. With 380 nodes that is 36,000 requests and replies from each, at about 0.2 ms of processor time.
2. **Hot owners.** The excess of the busiest owner is a share of all lookups, so it grows with the ranks. The real traces had 299 MB against a mean of 95, and 52 against 6 on 1,000 nodes.

## Messages

| option | assessment |
| --- | --- |
| **Concurrent calls of a node share their messages** | Chosen. Two ranks have two batches each in flight, and each has two lookups. No check changes, and the output and the renumbering gain too. |
| Collective lookups, which are routed | Four batches of eight levels are 64 exchanges, each with the tail of the slowest machine, and no task could be stolen. |
| One-sided calls over two hops | A relay has about four requests for one owner in 20 ms, by our estimate, and every byte travels twice. Half the gain of sharing, for more code. |
| One batch for all ancestors of a rank | 7 rounds of messages in place of 12, but an estimated 70 more bytes a state, whose first touch costs about as much, and nothing to steal. |
| Whole chains in one reply | The owner would need all ancestors of its states, in all rounds, which [doubles the bytes](verifier-round-ranges.md). |

None of the others was built. A thread announces that it will call, and a bundle leaves when all announced threads have called. Those then finish together, and stay together for the next level.
A timer alone cannot do that: it would wait in vain at the end of each chain.

The table has the calls and messages that a node sent in a job of 40 million states of `ids`, on 8 local nodes of two ranks. These shared four cores, so the longest wait was scaled to what it is on 100 or 400 machines.

| longest wait, for the load of real machines | calls | messages |
| --- | ---: | ---: |
| about 90 ms | 419 | 221 |
| about 350 ms | 422 | 185 |
| about 1,400 ms | 416 | 163 |

**Wrong guess:** that a call should wait only as long as its messages cost, 1 ms a node. The awaited thread computes on the same cores, so the wait is almost free. It is now 3 ms a node.

## Hot owners

| option | assessment |
| --- | --- |
| Replicate the hot states on all ranks | A batch requests a tenth to a half of a hot chunk, so every node would receive megabytes that it never reads. The deep levels would remain: their states are scattered. Not built. |
| Stripe the first states over the ranks | With 40 million states on 128 ranks, the busiest owner of `product` fell from 22 times the mean to 1.5, and that of the parents of `ids` from 9.3 to 2.6. |
| **Also stripe the groups with many splits** | Chosen. The last column of the first table has both. |

**Wrong guess:** that the hot states are the first ones. With 160 million states, six adjacent groups a fifth into the output had 3.7% of all requests. The verifier already counts the splits of each group, and those
predicted the requests of the 25 hottest groups within a factor of two. The copies cost one exchange, and the lookups 3% more bytes. At most 3/16 of the output can be striped.
A group that is a hot target, but neither a parent nor among the first, still has one owner.

## Smaller changes

| change | gain |
| --- | --- |
| The pieces of hot parents are announced with the splits, the second hop of splits runs only if needed, all directories share an exchange, and so do the result indexes | 5 fewer exchanges, against one more for the stripes |
| Totals and chunk ends are announced, not sent to each rank | 178 to 42 KB a node for the totals, on 100 machines |
| The output encodes its state map after its barrier, and rank 0 reads the indexes during the read-back | not measured apart |
| The check of a deduplication shares a pass with its use, a rank answers itself run by run, values replace their requests, and rules are inherited in one pass | 654 and 665 to 629 and 627 ns a state, in alternating runs of a loaded machine |
| Clearing the steps of a row walk first, to bring them into the cache | none seen; not kept |

## On real machines

The second independent generator's `ids`, with 5 million states a node. These are single runs, and the sets of machines differ.

| machines | program | the sweep, s | a node's process, s | of that, its ranks | MB a node: mean, most |
| ---: | --- | ---: | ---: | ---: | --- |
| 100 | before | 5.3 | 4.7 | 2.0 | 25, 63 |
| 100, others | shared messages, and stripes of the first states | 4.8 | 4.9 | 2.1 | 28, 55 |
| | the same with a warm heap | 4.3 | 4.4 | 2.1 | 27, 57 |
| 400 | all of the above | 10.1 | 8.1 | 2.6 | 38, 77 |
| | the same with two batches a rank, both in flight | 9.0 | 7.7 | 2.7 | 37, 74 |

**The target of 5 s on 400 machines was missed.** All of verification took 13.4 s there, and 20.7 s with 0.5.0 on other machines. Two batches raised the peak of a node from 986 to 1,414 MB, and were not kept.

The skew is gone: the nodes that sent most were slow ones, which sent their tasks to thieves. But a tenth of the nodes did so, and each slow rank has eight thieves. So most ranks
ran one more batch after their own, with all its levels, for a few tasks. Two changes followed. With both, the sweep took 6.7 s on [another 400 machines](main-job-of-0.6.0.md), and a node computed for 5.6:

| change | evidence |
| --- | --- |
| Tasks that a thief has fetched early join its last batch, and it fetches from up to three slow ranks | On 4 local nodes with two ranks marked slow, a node sent 149 messages in place of 155. There every rank is also the victim of all others. |
| Among 256 ranks or more, the batches may have 224 bytes a state in place of 112 | It changes only inputs that needed over four batches, as `generate ids` does with six or seven. The run with two batches showed that fewer rounds are worth more memory there. |

## What stands in the way

The threads other than the ranks compute for 2.3 to 2.8 s on 100 machines, and for 5.5 s on 400. No profile covers the sweep there. Our estimate is that the difference is still messages: about 16 rounds of 760, at 0.2 ms.
Each round also waits for the slowest of all nodes, and a median rank waited 4.6 s. One batch of ancestors for a whole rank would halve the rounds again, if its memory can be cut:
the two batches take 65 of the verifier's 110 bytes a state, which is now the peak of a job.

The rest is a flat profile: no function has over 6%, and the lookups cost about 100 ns for each of 2.5 fetched states per input state.
