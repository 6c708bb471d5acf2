# The targets of 0.5.0 on one machine

Several targets had never been measured, and the comparison with earlier versions had only one input. [performance.md](../docs/performance.md#local-clusters) has the commands and the medians.
This entry has each run, in its order. A run took one sample of every row of its series, so the programs and the cases alternated. The machine had 32 virtual AMD EPYC cores and 128 GiB.

## Against earlier versions: `5860e980`

Seconds of the job, and in parentheses of its upload. The cores waited 6, 20 and 34 s in all for their host, in runs of about 380 s.

| input | `5860e980` | 0.4.0 | `a951e53` | rounds |
| --- | --- | --- | --- | --- |
| `ids` | 8.20 (1.6), 7.21 (1.1), 7.60 (1.2) | 9.85 (1.4), 10.42 (1.5), 10.26 (1.6) | 15.45 (1.7), 16.26 (1.8), 16.40 (1.8) | 12; 609; 588 |
| `ids`, sharded | 13.04 (2.5), 13.16 (2.6), 13.52 (2.9) | 14.71 (2.8), 14.37 (2.9), 14.93 (2.8) | 36.94 (3.2), 37.38 (3.3), 36.24 (3.3) | 12; 609; 588 |
| `mixed` | 4.73 (0.5), 4.71 (0.6), 4.82 (0.6) | 3.33 (0.7), 3.57 (0.7), 3.53 (0.8) | 26.15 (0.6), 30.38 (0.6), 37.71 (0.7) | 1,154; 203; 50,002 |
| `sink` | 21.23 (9.3), 25.78 (9.0), 20.31 (8.5) | 13.08 (2.9), 12.81 (2.9), 12.42 (2.8) | 18.04 (2.7), 18.41 (2.7), 17.77 (2.7) | 3; 3; 3 |

The results were not downloaded. The sizes were checked, and the first 16 bits of the digests in the three programs' statuses were compared.

- **The sink is slower than in the first version.** Its upload takes three times as long as in either old program. We suspected the packer, but one part's upload to one node takes only 1.2 times the client's processor time of 0.4.0. The cause is unknown.
  The new program always ran first, right after the generator, but the other three inputs show no cost of that order.
- The rounds of `ids` take 2.1 s of 7.6, and its verification 2.1. Free rounds would still not reach twice the speed of 0.4.0.
- The two independent generators did not fit into the time.

| 48 million states of `product` | seconds | the recovery, s after the fault's start |
| --- | --- | --- |
| no fault | 13.18, 13.58, 12.64 | |
| a third of the speed | 17.17, 18.45, 17.30 | 5.4, 5.8, 5.3 |
| killed | 15.81, 16.19, 16.20 | 0.2, 0.4, 0.4 |

Only one start of the fault was measured, and not one in each phase.

## Depth, shard files and `minimize`: `e0df8852`

The cores waited 57, 2,209 and 885 s in all for their host, in runs of 480 to 620 s. So compare within a column.

| 16 million states, seconds | run 1 | run 2 | run 3 | rounds |
| --- | ---: | ---: | ---: | ---: |
| `mixed`, depth 50,000; 10 | 5.25; 3.91 | 5.63; 3.59 | 9.42; 5.47 | 1,154; 13 |
| `counter` | 6.87; 7.23 | 15.91; 15.23 | 9.78; 8.66 | 20; 11 |
| `literal` | 7.49; 13.04 | 16.87; 20.76 | 10.66; 16.33 | 19; 11 |
| sharded `product`, edge lists | 8.19 | 19.67 | 11.45 | 15 |
| shard files by source | 18.82 | 29.51 | 24.52 | 15 |
| shard files by target | 17.65 | 27.32 | 24.20 | 15 |

In the first run, shard files by target add 1.9 s to the upload, 5.3 for the grouping and 2.6 to the load. A node peaks at 950 MiB, against 354.

The geometric means of the speedups of [`minimize`](../docs/reference/single-machine.md) in the three runs were 1.81, 1.78, 1.49 on one thread, and 9.51, 9.88, 9.17 on 16. In the third run, one thread was slower than the peer on `mixed` and Snort's dot-star rules.

## Sharing and one large node: `844434b0`

The cores waited 253, 11 and 65 s in all for their host.

| | run 1 | run 2 | run 3 |
| --- | ---: | ---: | ---: |
| `beside`: the large job alone, s; ratio | 24.7; 0.80 | 15.7; 1.09 | 18.4; 1.03 |
| the median, 99th percentile and longest wait, s | 0.09, 0.96, 1.00 | 1.29, 3.73, 3.73 | 0.60, 2.09, 2.15 |
| `rate`; with 0.3.0 | 26.2; 11.8 | 35.6; 14.4 | 36.3; 14.7 |
| `replace`: the large job alone, s; ratio | 20.9; 1.80 | 18.9; 1.05 | 16.1; 1.14 |
| restarts; the longest stop, s | 3; 6.5 | 1; 1.6 | 1; 1.2 |
| 1 billion states: upload, load, reachability, regions, s | 125, 11, 19, 78 | 83, 8, 18, 68 | 87, 9, 22, 74 |
| its round at 280 s; the seconds of rounds until then | 1; 46 | 4; 103 | 3; 87 |

- The small jobs arrive within 90% of the large job's time alone: 9, 14 and 12 a second. The waits follow that rate, and the large job leaves them one node.
- The jobs of `replace` are too short for its interval. The one with three restarts spent 18 s in verification, against 6.
- **Wrong guess:** that 280 s would cover a target of 180. So the time of 1 billion states is unknown. One node of 32 threads spent 2.2 to 2.5 µs of its cores a state on the regions, where 15 local nodes of one thread spend 0.6. We did not find the cause.
  A first attempt on a disk with 78 GB free was refused.
- The same mistake lost the runs at the least memory, with 200 million states of `ids` on one node. At 170 s the native numbering was in round 5, the sharded one in its load, and the hashed one had no status yet. The first two had been admitted.
