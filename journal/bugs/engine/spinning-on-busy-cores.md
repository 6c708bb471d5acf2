# Spinning slowed every round on busy cores

Found by the fault harness: `paused_relays` once violated `minority_progress` on a very loaded machine. It had earlier
[barely passed on two cores](../../overload.md).

**What the logs showed.** No lease of a running node expired, and the recovery took 5 s. No job stood still for more than 5 s. But two jobs of
3,000 rounds on 12 workers were ahead in the queue, at mostly 25 to 45 ms a round. That rate stayed the same after the fault had ended.

**Cause.** Overload, which the [waiting for messages](../../waiting-for-messages.md) multiplied. A thread that yields to a compute-bound one loses a
time slice. It then stopped spinning for at most 100 ms, which limits its own loss to a tenth. But a round waits for two threads on each node, so
their losses add up.

**Fix.** The pause in spinning quadruples, up to 2 s, for as long as such yields recur.

The figures are for that job without any fault, on 12 nodes that share two cores with six busy loops. Each is one run of 8 s, on a machine
whose other load varied.

| version | ms a round | processor ms a round, of all nodes | ms a round in run queues, of all threads |
| --- | --- | --- | --- |
| before | 128, 148, 50, 36 | 50, 57, 23, 19 | 1,785, 2,191, 755, 548 |
| no spinning | 22, 11 | 10, 7 | 288, 125 |
| doubling, reset after ten times the yield | 33, 48 | 14, 20 | 438, 729 |
| **quadrupling, reset after a whole pause** | 24, 37 | 11, 13 | 262, 396 |

Without the loops, a round took 7 to 13 ms before. Doubling was reset too often, because a round lasted longer than its window. No spinning
is best here, but makes small collectives five times slower on free cores.

`paused_relays` on two cores with two busy loops missed its 180 s before the fix, and needed 121 s after it; one run each.

**Cost.** A thread whose core has become free may block instead of spinning for up to 2 s more. We had no idle machine to measure that on.

**Test.** `SpinBackoffTest`.

**Still open.** With few enough processors, the schedule misses its limit whatever the nodes do. The lease that a healthy voter once lost on slow
disks was not reproduced.
A later attempt delayed each `fdatasync` of six members, and paused the leader and one more node for 12 s. A running node lost its lease in 1 of 6
trials at 100 ms, and in none of 6 at 250 ms, on busy cores. That is too rare for a strict test, and the cause is still unknown.
