# The time left comes from the last similar job

## Problem

A model that acted as an operator found no estimate for three quarters of an IDS job. The full job showed "up to 2 h 22 min" 10 s before its
rounds ended: that bound extrapolated the rate of small rounds, and one jump replaced them all.

## Options

| option | result |
| --- | --- |
| Keep the bound, and hide it when it is large. | Nothing tells a loose bound from a slow job. It is deleted; its last commit is 325d564. |
| Compare with the complete jobs that still exist. | Scripts delete a job after its download, to free the disks. |
| **Keep a summary for each power of two of the size.** | Chosen. It is written in the transaction that ends the job and mirrored to all nodes, so a status needs no further read. Small test jobs cannot displace the nightly one. The same keys give the alerts the last success and failure across restarts. |

## Measurement

Four `ids` jobs with different seeds, in this order, on 3 local workers of one thread, on a busy machine. The status was polled about
four times a second. One run each.

| states | seconds | polls with an estimate | mean error | largest error |
| --- | --- | --- | --- | --- |
| 3.0 million, no history | 11.4 | 9 of 46 | 0.6 s | 2.6 s |
| 3.3 million | 10.7 | 43 of 45 | 0.8 s | 2.2 s |
| 2.7 million | 9.8 | 38 of 40 | 0.5 s | 1.2 s |
| 3.0 million | 13.7 | 57 of 57 | 2.0 s | 3.2 s |

Size says nothing about depth, so an unrelated job can be the reference. The text therefore names it, and the estimate is withdrawn
once a phase is late by half of the expected total. A cluster that is rebuilt from empty disks each night has no history.

## A lost quorum

With three of five nodes paused for 20 s, the epoch survived, and the pause used to count as rounds. Time with neither progress nor a
write to etcd is now an outage: 20.0 s in that trial. With three of five killed, the first text said "5 of the 5 voters have been down",
because the survivors had lost their leases too. The cause now gives no count.
