# Towards 60 seconds on 400 machines

**The target was missed.** With 2 billion states, our `ids` went from 205 s to 110-129 s, and the independent IDS input from 145 s to
97-103 s. `docs/performance.md` at `1f59b8c` has the runs of the final code (`e94042e`). This entry has the earlier runs,
the gain of each change, and what is left. Machines have 2 cores and 8 GiB. Each figure is a single run, and the same build varies
by up to 40% within an hour: see the two figures for weights below.

## Each change by itself
The rounds of 80 million states on 16 machines, as seconds and bytes a state:

| build | our `ids` | independent IDS | entry |
| --- | --- | --- | --- |
| 0.1.0 (`bf32996`) | 43.7, 142 | 56.0, 254 | |
| weights by in-degree, no jumps | 58.9, 136 | 27.9 and 39.4, 143 | [hash-rounds.md](hash-rounds.md) |
| weights and all compact messages, no jumps | 45.0, 99 | 26.5, 102 | [compact-messages.md](compact-messages.md) |
| weights and the first version of the jumps | 52.4, 151 | | [jump-rounds.md](jump-rounds.md) |
| weights and hash rounds; jumps for our `ids` | 26.1, 103 | 23.3, 94 | [hash-rounds.md](hash-rounds.md) |
| final: also the compact messages that we kept | 21.5, 99 | 18.4 and 18.8, 86 | |

- On 16 machines, jumps by themselves gain nothing on `ids`, because a small round is cheap there. They pay on 400 machines: one jump
  of 16 s and a few rounds replace 547 rounds of 97 s.
- Whole jobs on the same 16 machines: 81.3 s with 0.1.0 and 57.8 s now for our `ids`; 94.5 s and 52 s for the independent input.
  `baseline` was not run again. Its successor took 82 s for 50 million states of our `ids` ([scaling.md](scaling.md)), which now take 39 s as tables.
- [verification-cost.md](verification-cost.md), [reachability.md](reachability.md) and [waiting.md](waiting.md) have the gains of the
  other changes. Verification did not get faster on 400 machines (28.9 s against 23.9 for `ids`): it now also checks 64 hash rounds and a jump.

## 100 machines
These ran `0d33b4f`, before the last changes to messages, jumps and the speed probe.

| input | states | seconds | remarks |
| --- | ---: | ---: | --- |
| our `ids` | 500M | 77.8 | 218 bytes a state. The jump took 11 s and 117 operations, for 2.1 s of processor time. |
| independent IDS | 500M | 74.8 | 194 bytes a state |
| `mixed` | 300M | 27.1 | 44 rounds; busiest node 1.04 times the mean |
| chain with random back edges | 300M | 195.0 | 18 rounds; 1.09 |
| independent sink | 300M | 139.4 | verification 53 s; 760 bytes a state. The target was 100 s. |

The lattice of 50 million states ran `b368176` on 16 machines: 1,731 s, of which reachability 205 s and 50,001 rounds 1,409 s.

## Roofline and bottleneck
For our `ids` on 400 machines:

| limit | seconds |
| --- | ---: |
| processor time of a thread, after the upload | 14 |
| 1.42 GB a node at 80 MB/s | 18 |
| 403 operations at the 19 ms of idle machines | 8 |
| upload | 10 |
| sum, without any overlap | 50 |
| measured | 110 |

The difference is waiting. Each operation ends with its slowest rank, which takes about 3.4 times the mean processor time. On 100 machines,
69 s of wall time had 16 s of processor time and only 3.7 s on the network. Three causes add up:

- The tunnel takes about 20 ms of processor time per MB, a third of each machine, and takes it from the ranks.
- Ranks pause for 24 to 60 ms about every 2 to 3 s, so almost every operation of 400 nodes meets a pause.
- The nodes that own popular targets send 1.4 to 1.7 times the mean in hash rounds and in verification.

The 51 s of rounds are 8 s for rounds 0 and 1, about 17 s for 64 hash rounds, 16 s for the jump's 118 operations, and the rest
for pass boundaries and ordinary rounds.

## Faults
- Killing the coordinator and one more node after 40 s cost 17 to 23 s against the two undisturbed runs, where the target is 10 s.
  The job resumed from round 40. We meant to kill only the coordinator, but the script killed every node that had ever been one.
- **The cost of cutting off 30% of the machines is not measured.** We drew 120 machines so that the other 280 would keep five of
  the nine voters, but from an outdated list: a voter had been replaced after the kill. The 120 machines held five voters and replaced
  the other four. The 280 stalled, and returned nothing wrong. We ended the run without healing the cut. Read the voters directly
  before drawing a cut.

## Not built
- Overlap of computing with sending, of the upload with loading and indexing, and of the output with verification. Only storage
  operations overlap with computing. The last two could hide at most 9 and 10 s.
- Messages combined per node, and a simulation of the bytes at full size. The 100-machine runs predicted 218 and 194 bytes a state,
  so they were no substitute.
- A check on machines of 8 cores.

The largest gain left is in fewer global barriers, so that a paused rank delays only the ranks that need its data. Hash rounds and the
verifier's sweeps have fixed message patterns, and are the place to begin. Copies of the popular targets' values would remove the skew.

## Figures of earlier releases that were not repeated
These are single runs on the same kind of machines.

With release 0.2.0, these inputs have 50 million states, and are uploaded as tables to 16 machines.

| input | seconds | at depth 10 | rounds | bytes a state |
| --- | ---: | ---: | ---: | ---: |
| `mixed --depth 50000` | 19 | 13 | 44 | 45 |
| a chain of depth 50,000 with random back edges | 165 | 76 | 18 | 954 |
| a cyclic counter of depth 50,000 | 122 | 95 | 18 | 590 |
| `ids` | 39 | | 65 | 179 |
| `ids --numbering hashed` | 163 | | 23 | 793 |
| deep copies that differ in one state | 330 | | 100 | 2,399 |

With release 0.1.0:

| case | result |
| --- | --- |
| `ids`, 2 billion states: 400 machines download their parts of the 505 GB result at once | 11.5 s |
| one uploader of 8 cores sends parts of 3.9 GB | 0.75 to 1.18 s a part, or 6 minutes for all 400 |
| `ids`, 2 billion states, 400 machines: the coordinator killed, and later 40 machines cut off | 29 s more than without faults |
| `ids`, 300 million states, on 1,000 nodes that share 100 machines | 324 s, against 85 s on 100 nodes |
| `ids --symbols 4`, 2.25 billion states as tables, 42 machines of 8 cores | 225 s |
