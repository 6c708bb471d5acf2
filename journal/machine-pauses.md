# Pauses of the machines, and cheaper exchanges

## Problem
A nearly empty exchange took a median of 61 ms inside a job on 400 machines, and 19 ms on idle ones. [waiting.md](waiting.md) had traced
that to pauses of 24 to 60 ms, every 2 to 3 s on each machine, and blamed the host. All figures here are single runs on 100 virtual
machines with 2 cores.

## Freed memory
We found the main cause by accident. A benchmark of empty exchanges that ran just after a job took a mean of 33 and 46 ms, with a 99th
percentile of over 120. On machines that had run no job it took 7 ms, and 19. The idle nodes beside it were returning the job's memory.

jemalloc gave freed pages back over 60 s, so a node did that during most of a job. These machines have a balloon device, and Linux reports
free pages to the host every 2 s, which is the period of the pauses. We did not observe the host itself. A page that went back must also be
faulted in again: clearing fresh pages took 8 s of a node's 43 s of processor time.

The second independent generator's `ids`, 500 million states, release 0.2.0 with `--jumps off`, on the same machines:

| heap | job, s | verification, s |
| --- | ---: | ---: |
| returned over 60 s, new processes | 65.1 | 11.8 |
| **kept, new processes** | 58.3 | 8.6 |
| kept, and already touched by an earlier job | 55.0 | 8.6 |

A node now purges only at its memory limit, and 30 to 60 s after its last job. Touching a heap in advance would gain the last 3 s. We did not
build that: an idle node would hold a gigabyte that the parts need as page cache, and the gain shrinks with the job's peak.

## Relays
Bruck's route makes every node a forwarder. We tried three hops through one relay per ten nodes instead (last in `1a5260d`). Median ms of
two alternating runs:

| bytes a node | Bruck | relays |
| --- | --- | --- |
| 0 | 6.6, 6.3 | 5.8, 6.0 |
| 4 KB | 6.8, 7.6 | 6.0, 6.3 |
| 30 KB | 7.1, 7.6 | 8.9, 9.1 |
| 120 KB | 8.5, 9.0 | 21.6, 22.7 |

**Wrong guess:** that the exchanges of narrow rounds are empty. Round 155 of the job above sends 20 to 60 KB a node in each, and a
relay carries 20 times that. Round batches make them larger still. We removed the relays without trying them on 400 machines, where each would carry twice as much.

## What gained nothing
About 20 exchanges of a job still last 120 ms or more beyond their slowest rank, 4 s in all. Many are near 200 ms, so we suspected TCP's
retransmission timeout. But 96% of the retransmissions were reported as duplicates: the packets had been late, not lost.

The first independent generator's `ids`, 500 million states, on another set of machines. Each row adds to the one above:

| change | job, s | late exchanges |
| --- | ---: | ---: |
| none | 65.6 | 23 |
| `TCP_RTO_MIN_US` of 20 ms | 65.4 | 19 |
| Reno on the accepting side of storage connections | 65.7 | 20 |
| no spinning while waiting | 65.0 | 20 |

A send window of 768 KiB instead of 8 MiB slowed an exchange of 2.5 MB from 33 to 42 ms.

## The price of a search step
The reachability search priced a step at 10 ms for 200 ranks, the time of an exchange on idle machines. In a job it took 25 ms, and 95 ms for 800
ranks, because the slowest rank of a step takes eight times the mean. So the search took 230 steps before it built its forest. It now uses the measured prices.

## Leaving out slow machines
We replayed eight traces, summing the busy time of each operation's slowest node and spreading the work of the omitted nodes. Omitting the five
nodes that were slowest before the rounds gained 21% in one job, 6 to 7% in two, and -3 to 3% in the other five. Choosing them by their upload times did worse. The
recovery would cost about as much as the typical gain, so we did not build it.

## What remains on 400 machines
With the heap kept, an exchange of a few KB still took about 80 ms there. In 654 of 730 narrow exchanges, some node finished over 25 ms after the median. The late
exchanges of one node are multiples of 5.15 s apart, and up to 75 ms late. The product has no task of that period. The guests' kernel runs DAMON with an aggregation
interval of 5 s, which fits, but we did not turn it off to prove that. Under full load, a sleeping probe also woke 15 to 35 ms late at multiples of 100 ms, as under a
processor quota of the host. With 400 machines that each pause for 1% of the time, four are paused at any moment.

## Scheduling within a machine
**Wrong guess: DAMON does not pause a machine.** On 24 machines, it reclaimed only unmapped page cache, for 20 to 40 ms of processor time in each 5 s. Probes that slept
for 2 ms showed no delay of that period, at real-time, normal or low priority. So the 5.15 s remain unexplained. The probes did show two other delays:

- Under load, both cores stop for about 22 ms at multiples of 100 ms, for 0.1 to 1.5% of the time.
- Four of twelve idle machines woke 10 to 40 ms late about once a second or more often. Which ones changed within minutes.

The second independent generator's `ids`, 120 million states, in two series on those machines:

| variant | job, s |
| --- | --- |
| unchanged | 46.8, 70.5 |
| ranks at nice 0 in place of 5 | 52.3, 68.7 |
| each rank pinned to a core | 50.7, 65.4 |
| no spinning, and time slices of 0.1 ms for the I/O threads | 52.4, 65.5 |
| all three | 53.6 |

The machines drifted by 50% in six minutes, and no variant stands out from that. We kept none.
