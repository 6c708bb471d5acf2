# Routing of collective operations

## Problem
A round needs three all-to-all exchanges, and a job up to tens of thousands of rounds. A message costs a node 0.1 to
0.5 ms whatever its size, so a direct all-to-all among 400 machines took about 200 ms in a prototype, even when empty.
Forwarding saves messages but multiplies bytes, and the nodes cannot agree on sizes first without another exchange.

## Design
Every operation is one pass over a route plan (`src/comm/route_plan.h`): Bruck's algorithm, or a tree.

- The sender decides per payload. A small one is forwarded along the plan. A large one goes direct, and the plan carries
  a notice, so the receiver knows what to wait for.
- The same pass all-gathers the summaries and the largest routed volume. Every node derives the next radix from that.
- A gather is the upward half of the tree and a broadcast the downward half. A large broadcast is scattered, then
  all-gathered.
- Small messages are not acknowledged. Completing an exchange proves that all nodes completed the earlier operations, so
  their messages are dropped then. Until then a lost connection causes retransmission, and the receiver deduplicates.

`src/comm/cost_model.cpp` prices a message at 16 KiB and a step at 96 KiB of sending time.

## Measurements
`bench/collectives` on 64 virtual machines with 2 cores and 2 ranks each, over a tunnel that uses the same cores, with a
least round trip of 2 ms. Times are medians in ms, one per run; sizes are per node. The machines were noisy: one
configuration of gather plus broadcast gave medians from 12 to 19 ms.

| 15 KiB exchange | radix 4 | radix 8 | one step | empty, through the tree |
| --- | --- | --- | --- | --- |
| 8 nodes | 7.2, 8.7 | | 6.4, 5.3 | 7.2, 7.0 |
| 16 nodes | 7.2, 7.1 | | 6.5, 6.5 | 6.9, 6.7 |
| 64 nodes | 11.3, 11.6, 11.6 | 11.5, 11.9, 12.2 | 14.5, 16.2, 15.0 | 13.0, 12.9 |

The model picks radix 4 at 16 nodes and loses 0.7 ms there. Its message price is kept, because the prototype paid that
much at 400 machines. The tree gains nothing on these sizes; its gain is expected where Bruck needs three steps and
20 messages a node. On 8 loopback nodes with 4 ranks each it took 0.14 ms against 0.24 ms.

| 64 nodes, radix 8, single runs | 4 KiB a peer | 16 KiB | 32 KiB | 64 KiB |
| --- | --- | --- | --- | --- |
| forwarded | 22 | 41 | 80 | 167 |
| direct | 30 | 59 | 44 | 90 |

The model's threshold here is 21 KiB.

| broadcast, then an empty gather; single runs | 16 KiB | 64 KiB | 4 MiB |
| --- | --- | --- | --- |
| tree | 20 | 27 | 774 |
| scatter and all-gather | 38 | 30 | 161 |

The model's threshold here is 30 KiB.

## Wrong guesses
**A small send window.** We expected an unlimited burst to overflow queues. At 64 nodes it did not, and a small window
left the link idle behind slow receivers. The chosen window matches no window, and still bounds the bytes in flight.

| acknowledgments pending x interval | 8 MiB exchange | 32 MiB exchange |
| --- | --- | --- |
| 4 x 128 KiB | 258, 374, 329 | 613, 802, 621 |
| 8 x 128 KiB | 251, 187, 185 | 443, 569, 442 |
| unlimited x 128 KiB | 160, 127, 134 | 469, 397, 369 |
| **32 x 256 KiB**, in a later series | 91, 107, 100 | 439, 363, 387 |
| unlimited x 256 KiB, in that series | 94, 117, 93 | 418, 421, 350 |

**Opening the full mesh in the background.** With 1,000 nodes on the 64 machines, handshakes took the cores for over a
minute, during which a gather plus broadcast took 2.3 s. Afterwards it took 31 ms. A connection held 24 KiB of process
memory. Now only the routes are opened in advance, and the window limits the handshakes of direct messages. That change
was not measured again at 1,000 nodes.

**Trusting OpenSSL's default key exchange.** The system's configuration selected a curve without optimized code. On one
core, the first all-to-all of 31 loopback nodes took 7.7 and 9.1 s, and 2.2 s once X25519 was required.

**Separate connections isolate rounds from storage.** They remove head-of-line blocking, but a saturated tunnel queues
everything. The delay follows the bulk bytes in flight, so writers that run beside rounds should keep few in flight.

| background streams of 1 MiB requests | 15 KiB exchange | bulk MB/s |
| --- | --- | --- |
| none | 12 | |
| 2 | 38, 36 | 71, 62 |
| 16 | 106, 106 | 111, 132 |
| 16, `SO_PRIORITY` on the other lanes | 116, 101 | 114, 117 |
| 16, `SO_SNDBUF` 256 KiB | 100, 92 | 101, 120 |
| 16, `SO_SNDBUF` 64 KiB | 71, 68 | 85, 96 |
| 16, CUBIC instead of BBR | 124, 112 | 118, 115 |

None of these socket options was kept: the only one that helped cost a quarter of the throughput. Forcing delayed TCP
acknowledgments made no difference beyond the noise.

## Partition
Three of the 64 nodes were cut off for 28 s during 2 MiB exchanges. The exchange in progress completed after 31.1 s.

## On 400 machines
One rank a node, beside an idle cluster. Medians in ms, one per run of a second, in alternation.

| gather plus broadcast | fan-out 4 | 7 | 10 | 20 |
| --- | --- | --- | --- | --- |
| levels | 5 | 3 | 3 | 2 |
| time | 24.8, 25.6 | 19.5, 19.9, 18.6, 18.5 | 20.3, 19.3 | 13.7, 14.9, 15.0, 14.6 |

We had lowered the fan-out from 20 to 7, on the theory that a node serves its children one after another. That was wrong: a
level costs about 5 ms and a child almost nothing. The model now prices a level at 32 children.

| exchange, per node | radix 5 | 8 | 20 |
| --- | --- | --- | --- |
| 30 KB | 19.0, 18.9 | 18.9, 19.7 | 20.4, 17.9 |
| 300 KB | 37.8, 38.3 | 31.4, 28.2 | 25.7, 25.5 |
| 1,200 KB | | 68.5 | 51.7 |

The radix model stays. Single exchanges of 300 KB took up to 340 ms; we did not find out why.
