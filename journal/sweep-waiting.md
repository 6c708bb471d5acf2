# Waiting in the sweeps of output and verification

## Problem

The [piece tasks](piece-tasks.md) first ran on 100 machines of two cores with 500 million states. Three machines were about 2.5 times slower than the
others. For `dfamin generate ids`, verification took 14.4 s and output 6.6 s, with 4.2 s and 1.8 s of processor time a rank. 7efe3ae is the last commit with that policy.

| Sweep | Seconds | Of the mean rank | Its processor time | Other threads of its process | MB of lookups and thefts a node |
| --- | --- | --- | --- | --- | --- |
| writing rows | 5.15 | 4.01 | 1.55 | 1.25 | 17 |
| input | 3.94 | 3.45 | 1.24 | 1.22 | 22 |
| traces | 3.48 | 2.89 | 1.06 | 0.97 | 167 |
| a jump | 1.68 | 1.03 | 0.52 | 0.37 | 17 |
| signatures | 2.65 | 2.07 | 1.01 | 0.66 | 27 |

The first guess was that ranks idle during the round trips of their lookups. But a node sends 80 MB/s, at 20 ms of processor time a MB, and the trace omits storage traffic.
The traces alone need 2.1 s of the link. The first two sweeps each move the output, an estimated 100 MB a node. So much of the apparent waiting is transfer, on the same two cores.

What could be removed was the 3.4 s by which the sweeps ended after the mean rank, and the fixed cost of each batch, which grows with the node count.

## Stealing

A log of all calls on 32 ranks, and the traces of the slow machines, suggested four causes of the late ends:

- A theft took a quarter of what remained, so thefts shrank to single tasks. Each was a batch with all its round trips. One thief of the signatures ran 17.
- A thief started after its own tasks. Only then did the slow machine send up to 40 MB of tasks.
- A slow rank that finished just before its thieves took a second batch as large as its first.
- Speed was measured in wall time. But all ranks wait for the replies of a slow machine, so it seemed less slow than it was. The first sweep had no measurement.

Now processor time counts too, starting with that of the earlier phases. A slow rank has a quota, and each of its eight thieves fetches an eighth of the rest on a second thread, during its own
tasks. Columns travel in the form of `encode_records`. A wrong measurement moves at most three quarters of a rank's tasks, under a tenth of them in one theft, and the rank
continues with small batches after its quota.

## Batches and reads

Each lookup of a batch sends a request to every node. The signatures need one for each level of ancestors: 2 to 7 on the inputs at hand, and for `dfamin generate ids` with 9 million states, the replies
of the levels had 1089, 185, 16, 1 and 0.1 kB. Four of those five reached almost all 32 ranks.

| Option | Assessment |
| --- | --- |
| Keep the lookups of the next batch in flight | Needs several batches. On 400 nodes each lookup costs a rank an estimated 0.1 to 0.4 s of processor time, about as much as the overlap hides. It would help under a tight memory limit, which forces many batches: with 50 million states a node, the process left 30% of its cores unused in the input sweep. Not built. |
| Let spare memory triple a batch | Chosen for the sweeps after the input sweep: fewer lookups, and each hot target is requested once. |
| Reply with two levels of ancestors | Needs one lookup to prepare, so seven round trips become five. Not built. |
| Keep the written output instead of reading it back | Saves its second transfer, but no longer checks the stored result. Rejected. |
| Read the certificate further ahead than 16 MiB | Chosen. Loading the traces took 0.69 s, with 0.12 s of processor time. |

## Results

`bench/slow_node.py` with 20 million states on 16 local nodes of one core, in seconds of three alternating runs. It has no link limit, and no second batch to save.
The differences are within the noise: the rounds, which did not change, differed by a tenth between the builds.

| Build | Nodes | Output | Verification |
| --- | --- | --- | --- |
| before | equal | 1.10, 1.18, 1.09 | 3.42, 2.85, 2.42 |
| | one at half speed | 1.36, 1.18, 1.21 | 3.51, 2.69, 2.75 |
| after | equal | 1.11, 1.00, 1.01 | 2.82, 2.42, 2.82 |
| | one at half speed | 1.30, 1.14, 1.15 | 3.02, 2.60, 3.07 |

The second independent generator's `ids` with 500 million states, once each on real machines: the seconds of each sweep, and of its mean rank. The runs are not comparable. The second had
other machines, and lost two of its 100 before the output. **They show no gain.**

| Sweep | Before | After, with large batches in all verification sweeps |
| --- | --- | --- |
| writing rows | 1.76, 1.33 | 1.88, 1.37 |
| input | 3.22, 2.31 | 4.99, 3.14 |
| loading the traces | 0.43, 0.27 | under 0.25 |
| traces | 1.65, 1.19 | 2.09, 1.33 |
| signatures | 1.14, 0.72 | 1.22, 0.83 |

The input sweep sent 13 instead of 17 MB a node. But the processor time of its ranks ranged from 0.75 to 2.06 s, also on machines that had not been slow, and a rank's only batch leaves nothing to steal. So
that sweep has returned to the smaller batches. The other sweeps of this input probably had one batch already.

The profile of both phases on 8 ranks is flat: no function of the program has more than 8%. In `minimize` on one thread, the resident size for et_mixed_large reaches 133 bytes a state in the rounds and
138 in verification, so a smaller verifier alone would gain little.
