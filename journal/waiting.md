# Waiting for stragglers and for the network

## Problem
On 400 machines a thread computed for 22 s, but the slowest thread of each operation added up to 90 s, and small exchanges
took 81 ms instead of 19. The trace (`docs/reference/tracing.md`) of an independent generator's `ids` with 80 million states on 16 virtual machines
with 2 cores, one run:

| wall | mean rank, processor time | mean rank | slower rank of a node | slowest rank | encoding and decoding | network |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 98.6 s | 33.8 | 43.4 | 47.9 | 81.5 | 4.7 | 4.0 |

So the time goes to differences between machines. The same three to five machines were 1.2 to 1.5 times slower than the mean
in most jobs. Replaying two traces with weights chosen in hindsight gives 11 and 15% less; the rest varies within a job.

## Shares by speed
The probe has since been deleted (`stalls.md`); its last commit is 1f59b8c.

| option | verdict |
| --- | --- |
| fewer ranks on a slow node | Helps under a quota, but not if each core is slow. |
| leave a slow node out | Costs 7% for one of 16, but `--workers` promises the count, and many slightly slow nodes cannot all go. |
| weight only the chunks | Blocks and the verifier's keys are owned by hash, and those phases would still run at half speed. |
| **weight chunks and hashes** | `RankShares` replaces three `hash * rank_count` expressions. Output rows follow the chunks. |
| move chunks during a job | The index would have to be rebuilt. Not built. |

A shard skips cycles in proportion to its weight. Passing its surplus runs on by hash would have been less code, but
leaves the fast ranks unequal. Vacant shards keep their weights in the plan, so survivors keep their chunks.

A voter of a large cluster still gives up a thread. Its load comes during the job, where the probe cannot see it.

### What to measure
The correlation is with a node's time in four traced jobs. The last column replays those traces with weights from a
measurement of 200 ms; each figure is a mean of six measurements, taken up to 20 minutes from the job.

| random updates of a table of | correlation | time of the slowest ranks, against equal weights |
| --- | --- | --- |
| 256 KiB | -0.24 to -0.51 | 1.06 to 1.07 |
| 8 MiB | 0.61 to 0.78 | 1.03 to 1.19: it exaggerates the differences |
| **64 MiB** | 0.64 to 0.73 | 0.91 to 0.97 |

**Our first probe was the 256 KiB one, and it slowed real jobs down:** it gave less work to the fastest machines. The second
used a thread's share of processor time, which had correlated at 0.7 to 0.84 within jobs. On idle machines it was 0.9 or more
on two of the three slowest nodes. What distinguishes these machines is how well their cache and memory serve them.

The probe delays a job by 0.2 to 0.3 s, so jobs with under 2^26 transitions a rank skip it. A node that slows down during a
job keeps its share until the fault detector excludes it, at under 40% of the others' speed.

### One of 16 nodes at half speed
`bench/slow_node.py` on an idle 32-core machine, alternating runs, in seconds after the upload:

| | equal nodes | one slow node |
| --- | --- | --- |
| equal weights | 13.3, 12.4, 11.9 | 15.7, 15.3, 15.8 |
| weight 7 of 16, by share of processor time | 12.4, 12.0, 11.9 | 14.3, 12.4, 13.7 |
| a later series: equal weights | 14.5, 12.3, 11.5 | 16.0, 15.8, 14.8 |
| **the 64 MiB probe** | 12.4, 10.7, 11.8 | 16.8, 14.0, 11.3 |

The present probe gives a node below 60% less than its proportional share, since it also serves messages and fragments slowly.
**It met the target of 15% in only one of three runs.** The likely cause is noise: this job is short enough to get a
measurement of only 100 ms, and five such measurements of a node with half a core gave 0.26 to 0.65 of the fastest node, on a busy
machine. A longer measurement, or the lower of this ratio and the share of processor time, is untried. The busy loop also
slows a job with equal weights by only 10 to 33%, so the benchmark is milder than a machine at half speed.

## Slow small exchanges
Collective connections were switched from BBR to Reno after they were established. Linux then keeps pacing them, at a rate
of about two congestion windows per smoothed round trip. Delayed acknowledgments of small messages inflate that round trip
towards 40 ms. They occur only if messages are tens of milliseconds apart, as in a job and not in a benchmark loop.

Through a tunnel device with a round trip of 2 ms and packets of 60,000 bytes, two runs each, in ms:

| | Reno after connecting | Reno before connecting |
| --- | --- | --- |
| one message of 450 KB after 25 small ones | 14.5, 14.7 | 2.1, 2.3 |
| 6 nodes, `exchange --size 1M --halvings 6 --pause 45`, mean | 5.2, 4.3 | 3.7, 3.1 |
| the same without the pause, radix 3 | 4.5, 5.5 | 5.9, 5.1 |

Nagle's algorithm was off, and no mix of sizes stalled on a receive window.

**The steps of about 40 ms remain without pacing, and are probably pauses of the machines.** In a job on 100 machines, 133
small exchanges had a median of under 16 ms from the last arrival to the last return, but 38 took 24 to over 100 ms. The ranks
stalled as long in code that takes 2 ms and uses no network: 16 times in 27 node-seconds. At that rate the 109 node-seconds in
which nodes waited for messages would hold about 65 stalls. A second job gave 40 slow exchanges and 33 expected stalls. The
trace cannot tell whether the host or the guest's other threads took the core. An exchange waits for any paused node, so its
mean time grows with the cluster, and only fewer exchanges help.

`TCP_DELACK_MAX_US` changed nothing. With 0.3% of the packets lost, `TCP_RTO_MIN_US` of 20 ms cut the slowest exchange from
218 to 43 ms and the mean from 6.6 to 5.9, in single runs. It needs a recent kernel, and would retransmit needlessly behind
the queue of a large exchange, so it is not used.

The I/O thread used to spin after every message, also on the slowest node while its ranks computed. It now spins only during
an operation and for 1 ms after it. That gain was not measured by itself.

## Constants of one network
- **The cost of a step** is 48 KiB plus half a round trip times the bandwidth. Member 0 measures both from acknowledgments, and
  each routed exchange carries its value to all members. That needs no operation of its own, unlike a calibration at the
  start of an epoch, which would also time the TLS handshakes. It sets the radix, the fan-out and the scatter threshold.
- **The cost of a message** stays at 16 KiB. It is a ratio of two processor costs, which we expect to vary little.
- **The traffic above which a delay may be queueing** is a quarter of the measured bandwidth, and at most 10 MB/s.
- **Reno** replaces only BBR. A system with another default keeps it.

## Overlap that was not built
Sending each message as soon as it is encoded can hide at most the lesser of the coding and the network time. That was 2.5 to 4% of
each traced job on 16 machines, and the tunnel needs the same cores. The load takes 1 s of the main job there, at the speed of
the link, so starting it during the upload would only share the link.
