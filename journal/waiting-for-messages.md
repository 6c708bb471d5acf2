# Spinning or blocking in collective operations

## Problem
The first barrier spun for 0.1 ms, then slept on a futex. With 16 ranks an empty exchange took 0.9 ms instead of a few
microseconds. Our reading: waking an idle virtual CPU costs the waker tens of microseconds, so the first rank to wake is
asleep again before the last one runs, and the ranks never leave that state.

## Options
Mean microseconds of an empty in-process exchange (`bench/collectives`), single runs on a shared 32-core virtual machine
with a load average of 13 to 21.

| wait | 16 ranks | 32 ranks | 7 ranks on 2 cores | 2 ranks and 2 busy loops on 2 cores | 7 ranks and the same |
| --- | --- | --- | --- | --- | --- |
| futex at once | 480 | 666 | 29 | 61 | 81 |
| `pause` for 0.1 ms | 991 | 1,600 | 455 | 1 | 1,814 |
| `pause` for 2 ms | 581 | 7,557 | 5,315 | 3,546 | 8,619 |
| yield for 2 ms | 5 | 16 | 13 | 1,434 | 2,899 |
| yield for 0.3 ms, with backoff | 12 | 267 | 11 | 77 | 164 |
| **yield for 1 ms, with backoff** | 3 | 27 | 8 | 81 | 148 |

`pause` fails whenever two ranks share a core. Yielding fails beside a compute-bound thread, which receives a whole time
slice. With backoff, a thread that lost more than 1 ms in a yield blocks at once for ten times as long.

## The I/O thread
The collective lane's thread waits in the same way after each event. On 8 loopback nodes:

| mean microseconds | gather and broadcast | empty exchange |
| --- | --- | --- |
| no spinning | 604 | 441 |
| only ranks spin, 0.3 ms | 494 | 331 |
| both spin, 0.3 ms | 168 | 152 |
| **both spin, 1 ms, with backoff** | 118 | 117 |

On 64 two-core machines, whose network needs the cores, spinning made no difference beyond the noise: medians of a gather
and broadcast were 12.4 to 14.6 ms with it and 11.1 to 14.3 ms without.
