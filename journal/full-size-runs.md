# The full job on any input, and on 40 machines

The first series ran commit `9c5423f`. [The second](#second-series) ran `148bc98`; [the last section](#tables-of-both-series) has its runs.

| case | target | release 0.2.0 | first series |
| --- | ---: | ---: | ---: |
| the second independent generator's `ids`, 400 machines | 90 s | 419 | 149, 134, 128 |
| our `ids` | 60 s | 110 | 93 |
| the first independent generator's `ids` | 60 s | 97 | 81 |
| `ids --numbering sharded` against the native numbering | 1.5 | | 2.4 |
| its download | 2 | | 3.0 |
| the three generators on 40 machines | 900 s | refused | 406 to 580 |

**Only the last target is met.** The two releases ran on different machines, and two sets of machines have differed by 40% on one job. We copied the traces
of the first run from all machines during the second.

## Roofline
Seconds, without any overlap:

| limit | second generator | our `ids` | `sharded` |
| --- | ---: | ---: | ---: |
| upload, as measured | 12 | 12 | 26 |
| processor time of the mean thread | 14 | 17 | 27 |
| a node's bytes at 80 MB/s | 15 | 17 | 28 |
| the operations, at the 19 ms of idle machines | 20 | 7 | 31 |
| sum | 61 | 53 | 112 |
| measured | 128 | 93 | 222 |

## Bottlenecks
- **Narrow rounds.** From round 75 on, the first run took 731 operations and 71 s. Release 0.2.0 took 1,123 and 75 s without jumps. So batches removed a third of
  the exchanges, but gained little time in that run: a step of a batch sends more, and most batches end after two to four rounds. The mean node was busy for 6 s, and
  the slowest ones for 27. The other 44 s are [pauses](machine-pauses.md#what-remains-on-400-machines) and latency.
- **A renumbered input gets no early jump,** because the cheap depths need a breadth-first numbering. That costs `sharded` 565 rounds and about 50 s. With exact depths, we
  estimate that the jump would gain 35 s here, and lose as much on the second generator, whose literals defeat it. No test that we know tells the two apart, so we did not build it.
- **The renumbering itself** adds 14 s to the upload, 31 to the load and 28 to the verification. The model had predicted 1.3 to 1.6 times the native job for all of it.

## What we would try next
Only fewer global barriers help against pauses. Hash rounds have fixed message patterns, so a rank could start a round's sums as the digits of each peer arrive.
Narrow rounds touch so few states that a tenth of the machines could run them, if the index of the blocks that can still split were moved there.

## Second series
It adds vetoes in round batches, one search, one exchange a hash round, the verifier's shared sweep and a cheaper renumbering. It ran on other machines than the
first, so only the counts are comparable. Each cell has the first series, and then the second:

| | second generator | first generator | our `ids` | `sharded` |
| --- | --- | --- | --- | --- |
| seconds | 149, 134, 128; 120, 121, 111 | 81; 92 | 93; 90 | 222; 226 |
| operations | 1,028; 760 | 414; 359 | 350; 286 | 1,650; 1,514 |
| bytes a state | 240; 262 | 192; 224 | 273; 274 | 443; 499 |
| verification, s | 11; 8 | 8; 7 | 21; 16 | 49; 34 |
| roofline as above, s | 61; 51 | 43; 40 | 53; 46 | 112; 108 |

**The targets of 90 and 60 s are still missed.** The second generator's narrow rounds took 518 exchanges and 56 s, in place of 731 and 71.

**Wrong guess:** our `ids` with 9 million states and the limits of 2 billion had predicted about 320 fewer exchanges in narrow rounds. The whole `sharded` job saved 136.
It and the first generator also send 13 and 17% more, probably because batches may now waste more. We did not measure those limits by themselves on a cluster.

### One or two slow machines
One machine took 3.7 times the median in the hash rounds of `sharded`, and 6.5 times in its later rounds. It had about a third of its cores, and the fault detector
did not exclude it. We replayed the traces without the machines that were slowest in the search and the index. Seconds of each operation's slowest node:

| machines left out | second generator | first generator | our `ids` | `sharded` |
| ---: | ---: | ---: | ---: | ---: |
| 0 | 73 | 73 | 72 | 163 |
| 2 | 71 | 55 | 59 | 130 |
| 20 | 67 | 53 | 60 | 126 |

A recovery takes about 6 s, so leaving out two would have gained 8 to 26 s in three of four jobs. On 100 machines, leaving out five gained 3 to 13 s before that cost. That contradicts our
[earlier replay](machine-pauses.md#leaving-out-slow-machines), and is the next thing to build: exclude a node once the delay that it has caused exceeds the cost of a recovery.
The slowest machine changed from job to job, so the rule must work within one.

### 40 machines: probably a regression
Our `ids` had taken 580 s. This time one node ran out of memory in the depths of the early jump, after 322 s. The job recovered with a lower memory plan, and we stopped it after
912 s, at 42% of its last sweep. We suspect `estimate_depths`, which has held 20 bytes a state in place of 12 since the one search, but have not confirmed that. **It is not fixed.**

These machines may also have been slower. Some lacked AVX-512, and on 16 of the same set the second generator took 43 to 51 s, in place of 31 to 32. On 100 of them, its `chain` took 55 to 76 s in place of
54 to 57, and its `sink` 58 to 71 in place of 50. We did not run the earlier commit there, so the code may be the cause too.

### Ideas of the first series
- Overlap in hash rounds has nothing to start on: almost no run has a local target ([hash-rounds.md](hash-rounds.md)).
- Moving narrow rounds to 40 machines would send each about 2.5 GB of index, or 30 s by our estimate. We did not build it.

## Tables of both series

Single runs on machines of 2 cores and 8 GiB, before sweep rounds. \* marks commit `9c5423f`; the others ran `148bc98`. A and B are the two independent generators.

### 2 billion states on 400 machines

The input is 1.5 TB of edge lists.

| input | seconds | rounds | bytes a state | peak, GB |
| --- | ---: | ---: | ---: | ---: |
| `ids --numbering sharded` | **226** | 638 | 499 | 2.1 |
| IDS rules B | 120, 121, 111 | 445 | 262 | 1.3 |
| the same, with two faults | 174 | 445 | | 1.8 |
| IDS rules A | 92 | 135 | 224 | 1.3 |
| `ids` | 90 | 73 | 274 | 2.1 |

| fault | seconds to the next commit |
| --- | ---: |
| The coordinator and one more node are killed after round 99. | 5.6 |
| A random 30% of the machines, with two of the nine initial voters, are cut off after round 172. | 22 |

All machines together download their parts of the 505 GB result of `ids` in 8.7 s, and in 17.8 s if it is `sharded`. A single uploader
sends one part of B in 2.4 to 3.2 s, so all 400 would take it 16 to 21 minutes.

| seconds of a phase | `sharded` | B, first run | A | `ids` |
| --- | ---: | ---: | ---: | ---: |
| upload | 25 | 9 | 8 | 11 |
| load, with any [renumbering](../docs/reference/numbering.md) | 29 | 3 | 3 | 3 |
| reachability and index | 18 | 13 | 6 | 5 |
| rounds | 116 | 83 | 61 | 48 |
| output | 4 | 5 | 7 | 7 |
| verification, with the return to the user's numbering | 34 | 8 | 7 | 16 |

| after the upload | `sharded` | B | A | `ids` |
| --- | ---: | ---: | ---: | ---: |
| collective operations | 1,514 | 760 | 359 | 286 |
| processor time of the mean thread, s | 23 | 12 | 11 | 13 |
| the slowest thread of each operation, summed, s | 142 | 66 | 65 | 68 |
| the part of that by which one machine exceeded the mean, s | 55 | 8 | 25 | 18 |
| a node's bytes at 80 MB/s, s | 31 | 16 | 14 | 17 |

Waiting limits these jobs. Each operation ends with the slowest of 400 machines, and some machine is nearly always delayed by its host. An
almost empty exchange therefore takes about 100 ms, where idle machines need 19.

### 2 billion states on 40 machines

The input is 520 GB of tables, each deleted after its upload to leave the disk to [scratch files](../docs/reference/scratch-files.md).

| input | seconds | bytes a state | peak, GB |
| --- | ---: | ---: | ---: |
| `ids` | **over 912** | | |
| the same, on other machines | 580\* | 210 | 7.0 |
| the same, one node killed in round 30 | 656\* | | 6.8 |
| IDS rules B | 413\* | 164 | 6.9 |
| IDS rules A | 406\* | 143 | 6.9 |

The first run was stopped in the last sweep of its verification. A node had run out of memory in the jump, and the job had recovered with a lower
[memory plan](../docs/reference/memory.md). The digests of the other runs equal those of the 400 machines.

### Smaller jobs

| input | states | machines | seconds | rounds |
| --- | ---: | ---: | ---: | ---: |
| `ids` | 500 million | 100 | 72\* | 73 |
| `ids --numbering sharded` | 500 million | 100 | 122\* | 633 |
| `ids --numbering hashed` | 500 million | 100 | 117\* | 633 |
| IDS rules B | 300 million | 100 | 47, 46, 40 | 442 |
| B's chains of 60,000 Moore rounds, as tables | 300 million | 100 | 55, 68, 76 | 61 |
| B's sink, with 30% of all transitions, as tables | 300 million | 100 | 59, 71, 58 | 98 |
| IDS rules B | 80 million | 16 | 44.3, 50.5, 42.8 | 422 |
| the same, a busy loop on each core of one machine from round 65 | 80 million | 16 | 51.7, 49.1, 45.6 | 422 |
| IDS rules B | 50 million | 4 of 8 cores | 31, 30\* | 308 |

The largest node of the first three peaks at 1.8, 1.9 and 1.9 GB.
