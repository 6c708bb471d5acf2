# Fewer operations in the sweep rounds

## Problem
On 400 machines, 16 to 22 sweep rounds took 154 to 202 collective operations and 35 to 60 s, for 3.7 s of a rank's work. An almost empty operation cost about 0.1 s.
The aim was half of the operations. **They fell by a tenth to a quarter.**

A and B are the two independent rule-set generators. Local figures are single runs of `traffic-benchmark --ranks 16` on a loaded machine: trust the counts more than the times.

## What each change gained
Operations of the named step in a whole job, before and after. No change but the votes can alter the block numbers, and the numbering digests stayed equal.

| change | `product`, 10 million states | B, 10 million | cost |
| --- | ---: | ---: | --- |
| a split with few new blocks announces them, and ends with its second exchange | 84, 60 | 56, 48 | 8 ns a state of B at 40 million, to list the heavy blocks |
| gathered links are announced, and the requests of a path hash take part in its doubling | 34, 22 | 27, 21 | B: 0.5 to 1.7 bytes a state, and about a third more processor time |
| parent sources are announced | 8, 4 | 4, 2 | |
| all, with the plain round after a wide hash | 177, 137 | 123, 101 | |

The first two changes, and the plain round, also ran on real machines: B with 500 million states on 100 of them, once before and once after. The machines differed, so only the counts compare.
The rounds had 164 operations before and 129 after, in 17 and 16 rounds. The first four path hashes had 38 and 28.

- **Announcements.** An exchange can carry bytes from each rank to all, beside the summaries. The votes and the counts of the chunks were a message to each rank before.
- **Loading** has one reduction for its samples of the rows in place of two or three, and the sort behind them now overlaps the reads of the other ranks. That was not timed.
- **A recovery** finds child indexes and radii in 4 exchanges in place of 6, if they fit one batch. That was not timed either.

### Votes from a sample
Nanoseconds a state for the votes of a job, on 4 ranks.

| chunks that vote | B, 40 million | B, 25 million | `product` | `ids` | lanes |
| --- | ---: | ---: | ---: | ---: | --- |
| all | 48 | 30 | 17 | 65 | |
| about 64 | 8 | 6 | 7 | 15 | the same in all 20 hashes |
| about 16 | 5 | 4 | 6 | 7 | one differs, at no further round |

We took 256, which is a 240th of the chunks of the main job. A uniform sample was rejected on paper: it would miss a chunk that holds most of the voters.

## The schedule has no slack that we could find
Each round is 3 to 12 operations, so we tried for fewer rounds. Geometric means of rounds / operations, over 15 samples and generated inputs of up to 10 million states, and over A, B twice and `product`
at 25 to 40 million. The second set ran with the shorter splits and hashes.

| variant | small inputs | large inputs |
| --- | ---: | ---: |
| as before | 14.2 / 114 | 12.4 / 89 |
| a plain round after a hash that renumbers half of the states | 13.8 / 112 | 13.5 / 94 |
| that, and the first hash in round 3 | 13.2 / 105 | 14.2 / 102 |
| both, and parent sources after every narrow round | | 15.4 / 112 |
| the first hash in round 2 | 14.2 / 118 | |
| a hash every second round | 15.2 / 123 | |
| a hash every fourth round | 13.1 / 107 | |
| a hash in place of the plain round 6 | 14.3 / 115 | |

**Wrong guess:** the first hash in round 3 looked like a gain of 8% until the large inputs ran. One input moves by a third with any such change: the plain round takes `product` at 40 million states from 24 rounds
to 31, because two hashes then count as failures and a pause follows. That round stays for its bytes: 49 to 45 a state in the large inputs.
Up to four lanes from the first hash on, each for a 32nd of the votes, saved two rounds on one of five inputs, and cost the others 3 to 17% more processor time.

## Not built
| idea | why not |
| --- | --- |
| three exchanges for every split, with the block numbers riding on the changes | The sources need the numbers for their tags, and the changes need the decisions on heavy blocks. The keys would also stay in memory, and be answered twice. |
| one exchange for a narrow split | Only the owner knows whether a block has a remainder, and it learns of the keys in the first exchange. |
| finish on a few ranks | Most states are still in blocks of several members when the rounds end, and no rank knows which of them will split. |
| the tree route for narrow changes, keys and closures | On 400 busy machines, a gather plus a broadcast took 0.1 to 0.2 s, no less than a small exchange. A wrong prediction would send a wide round through the root. Only a split of up to 4,096 keys uses it. |
| states as the nodes of a path hash, without dense IDs | It would save one exchange a hash, and needs a second layout for several lanes. |

## What stands in the way
Most rounds of a large rule set are not narrow. At 500 million states, 11 of the 16 rounds of B still took four exchanges in the split, because they make more blocks than all ranks can receive.
A wide round with a closure has eight dependent exchanges: four in the split, the changes, and three passes. A path hash needs a doubling step for each factor of two in the length of a counter.

B with 2 billion states on 400 machines took 141 operations in 17 rounds, and 24.9 and 26.0 s in two runs. 0.5.0 took 160 in 16 rounds and 61 s on other, busier machines, so the times do not compare.
An almost empty exchange cost 25 to 60 ms there, and 20 of the 25 s passed until the last rank arrived: a step takes about five times the processor time of its median rank.
So what remains is processor time and its tail, not the operations. The five path hashes took 3.1 s, of which 1.2 s were their first steps, which list the targets of all states.
