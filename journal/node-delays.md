# A job names the nodes that delayed it

## Problem

A node at half speed doubles a job's time. The status named it after 46 of 59 s, or never, and forgot it at the end. `slow_nodes` reused the
evidence of the rule that excludes nodes, which begins at a factor of 2.2, or needed single waits of 0.3 s.

## Options

| option | result |
| --- | --- |
| Lower the factors of the exclusion rule. | Not built. They guard against needless recoveries, and a display has no such cost. |
| Keep the last `slow_nodes` on the finished job. | Not built. It misses the node at half speed, and one that recovered before the end. |
| **Compare each worker's waiting time with the median worker's.** | Chosen: `DelayMeter`. The reports had the counter already. The difference is the time that the node cost, whatever the cause. |

A node is named once its delay exceeds 15% of the time by 1.5 s. The job's record keeps the 8 largest sums over all epochs and attempts.
The measure does not tell a slower node from one with more work, and names nobody if most workers are slow.

## Measurement

The five jobs of [time-left.md](time-left.md#the-jobs-own-pace), one run each.

| job | old | new |
| --- | --- | --- |
| one of two workers at half speed: 21.9 s instead of 9.3 | never named | named after 4.0 s; "for 9.98 s" on the finished job |
| four jobs with equal workers | nobody | nobody |

It was not measured on hundreds of nodes, where polls are 2 s apart.
