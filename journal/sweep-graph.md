# Delta rows and ghosts for sweep rounds

## Problem
A sweep round reads every row once, so it needs no reverse index, but it needs the value of every target on the rank. The edge index took
40 to 65 bytes a state and its subscriptions were by state. The model of the sweep rounds ran in one process and read remote targets in place.

## Design
- **Slots.** A target becomes an index into one array: the rank's states, then its ghosts by owner and state. A push fills a contiguous
  range from each owner, and needs no addresses.
- **Removals.** Each patch is split by the targets that it replaces. Sums, targets on a symbol and symbol masks are then all the same
  prefix sum over patches, without a branch on the length of a row. Predecessor counts are its transpose.
- **Flags by applying patches in order.** The model compared the old and the new row four times a patch to see whether a distinct target
  appears or disappears. Applying the patches one at a time needs two comparisons, and the counts still telescope.
- **Frames.** A row is expanded only while a later row refers to it. A dense chunk would be 8 MB.
- **Sums of 128 bits.** They keep the collision bound of the index rounds, and cost 1.3 to 1.7 times as much as 64 bits.

## Measurements
`sweep-benchmark` with 4 ranks on inputs of 9 million states, in ns or bytes a state. Single runs of processor time on a Zen 5 machine that was
overloaded, so that times varied by up to 1.6 times. A and B are the `ids` of two independent generators.

| | A | B | `ids` | `product` | `ids`, sharded |
| --- | ---: | ---: | ---: | ---: | ---: |
| patches | 2.3 | 1.7 | 4.2 | 1.2 | 10.8 |
| bytes of rows | 22 | 17 | 38 | 13 | 103 |
| decoding the stored rows once | 39 | 17 | 65 | 21 | 60 |
| construction, with two decodings | 182 | 112 | 338 | 112 | 1,042 |
| sums of 64 bits | 8 | 6 | 21 | 5 | 230 |
| sums of 128 bits | 13 | 8 | 33 | 7 | 367 |
| predecessor counts | 9 | 8 | 36 | 21 | 320 |
| cold targets | 21 | 19 | 39 | 13 | 164 |

The construction now keeps the decoded rows between its two passes if a quarter of the memory holds them. The load hid that gain; it is one decoding.

### Scattered targets
The second generator's `chain` has 6.2 patches a state into targets all over the automaton, and its sums took half of a job. The first kernel kept two 128-bit
products for each removal, up to 2 MB a part, and the long loop hid few cache misses. It now keeps the removed value and the set, multiplies their difference,
and prefetches the values. Both changes together, with 2 ranks and both programs side by side:

| ns a state, before and after | sums of 64 bits | of 128 bits | predecessor counts |
| --- | --- | --- | --- |
| `chain` | 132, 41 | 227, 55 | 160, 74 |
| A | 10.1, 7.5 | 14.3, 12.0 | 9.6, 10.2 |

### Narrow rounds
On 100 machines, rounds 12 to 31 of B added 30 blocks each, but their sweeps took 46 ms of processor time and 190 ms of wall time. A sweep now skips the chunks whose
pages of slots have no change. **That gain is not measured:** no input of 9 million states has such a tail, and A, B, `product`, `literal` and `chain` took the same time as before.

## Ghosts
Distinct targets of each chunk, in an 800th of 2 billion states at two or three positions. A rank has at most that many ghosts.

| | A | B | `ids` | `ids`, breadth-first (one position) | `product` |
| --- | ---: | ---: | ---: | ---: | ---: |
| a state | 2.0 | 1.7 to 2.1 | 2.1 to 2.8 | 3.8 | 1.2 to 1.5 |
| subscribers of a state in the most popular chunk | 12 to 17 | 3 | 1 | 1 | 1.4 |

Both ends first kept 2 bytes for each ghost. In a breadth-first numbering most ghosts are ranges, which now take no memory:

| bytes a ghost, both ends | A | B | `ids` | `product` |
| --- | ---: | ---: | ---: | ---: |
| offsets only, 4 ranks | 4.1 | 4.1 | 4.1 | 4.1 |
| with ranges, 64 ranks | 0.8 | 0.5 | 2.0 | 0.3 |

## Not built
- **Relays or broadcasts for popular states.** With 64 ranks, the busiest owner sends 1.1 to 3.8 times the mean of a push. But a push in which
  half of the states change is only 0.2 to 0.5 bytes a state, and its codec took 0.7% of a job's processor time. A relay would add an exchange to each round.
- **One copy of a ghost for each node.** A 400th and an 800th of an input have the same ghosts a state, so two ranks share almost none.
- **Ghost values in scratch files.** Sums are additive, so a sweep could take the slots in windows. The regions read their values at random too, and would need the same.
  Memory therefore grows with the ghosts, by up to 13 bytes each.
