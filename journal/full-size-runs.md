# The full job on any input, and on 40 machines

[performance.md](../docs/performance.md) has the runs, of commit `9c5423f`. Later commits of the release change only the handling of errors, small
memory limits and the stack size.

| case | target | release 0.2.0 | now |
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
