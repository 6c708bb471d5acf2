# The control plane with 400 members

## Question

With release 0.4.0, 394 of 400 nodes lost their lease while their uploads ended. Parts are now committed in batches, and every answer waits until
a majority of all members has synced it. Do 400 uploads that end together still cost a lease, what does the majority's acknowledgment add to a status and
to the main job, and does `cluster recover` work at that size?

One machine cannot answer that: 400 nodes on 32 cores starve etcd, and share one disk. The control plane's load depends on the number of
nodes and uploads, not on the size of the input. So the smallest test is 400 nodes on 100 machines, with a tenth of the customer's states.

## Result

400 nodes of one thread ran on 100 such machines, four on each, with `ids --states 200000000 --seed 77` in 400 edge lists. Commit `4fb4837` and
release 0.4.0 alternated, twice each. No node lost its lease during the uploads or the jobs, and all four digests were equal.

| | 0.4.0 | `4fb4837` |
| --- | --- | --- |
| the longest of 400 simultaneous uploads, seconds | 21.6, 18.7 | 7.4, 12.3 |
| `dfamin status` after the job, median of five, ms | 78, 153 | 200, 204 |
| the job on 400 workers, seconds (recoveries) | 152 (8) | 194 (11) |
| the job on 100 workers, seconds (recoveries) | 98 (0) | 134 (2) |
| its rounds, which had no recovery, seconds | 54.1 | 54.7 |
| `cluster recover` after all etcd databases were erased, seconds | | 43 |

Each recovery excluded a node as slow, because the nodes shared their cores.

- **Leases.** None was lost in either upload. But 0.4.0 lost none here either, so the run does not reproduce its failure, which had parts ten times as large.
  It shows the cause: 0.4.0's first upload ended after 15.7 and 13.6 s, the new one's after 2.8 and 4.6 s. In the first new run, 36 uploads started 10 s after the others.
- **Status.** About 200 ms, which is the least interval of publications on demand (0.5 ms x 400), because the five requests followed each other.
- **The job.** Both new runs were slower, by 28% and 37%. With 100 workers, load, index, reachability, rounds and output add up to 77.7 s against 74.1 s. The rest is
  verification (54 s against 23 s), during which two nodes were excluded as slow. Whether the publications make exclusions more likely is **not known**: two runs cannot tell.
  Each commit now costs every node a message and an fsync, and the coordinator 400 messages.
- **Rebuild.** All nodes were stopped, every etcd directory was erased, and `cluster recover` took 43 s; the result then downloaded. About 290 nodes lost a lease meanwhile, because
  all 400 register with an etcd of one member, whose calls timed out. The automatic rebuild has 60 s, so it should pace the registrations or add voters first.

## What was wrong with the test

Four nodes on two cores make every node of a slow machine look slow. Both versions excluded them one at a time, every 13 to 20 s, and each recovery in the
verification repeated its arrays: 11 recoveries made it 105 s. That is thrashing, and the new rule for slow nodes must bound it. `--workers 100` took about the first 100
nodes, which are 26 machines, so it did not avoid the sharing. A measurement of the main job needs a machine for each node.
