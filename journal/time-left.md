# The time left applies the job's own pace to the last similar job

## Problem

A model that acted as an operator found no estimate for three quarters of an IDS job. The full job showed "up to 2 h 22 min" 10 s before its
rounds ended: that bound extrapolated the rate of small rounds, and one jump replaced them all.

## Options

| option | result |
| --- | --- |
| Keep the bound, and hide it when it is large. | Nothing tells a loose bound from a slow job. It is deleted; its last commit is 325d564. |
| Compare with the complete jobs that still exist. | Scripts delete a job after its download, to free the disks. |
| **Keep a summary for each power of two of the size.** | Chosen. It is written in the transaction that ends the job and mirrored to all nodes, so a status needs no further read. Small test jobs cannot displace the nightly one. The same keys give the alerts the last success and failure across restarts. |

## Measurement of the first estimate, from size alone

Four `ids` jobs with different seeds, in this order, on 3 local workers of one thread, on a busy machine. The status was polled about
four times a second. One run each.

| states | seconds | polls with an estimate | mean error | largest error |
| --- | --- | --- | --- | --- |
| 3.0 million, no history | 11.4 | 9 of 46 | 0.6 s | 2.6 s |
| 3.3 million | 10.7 | 43 of 45 | 0.8 s | 2.2 s |
| 2.7 million | 9.8 | 38 of 40 | 0.5 s | 1.2 s |
| 3.0 million | 13.7 | 57 of 57 | 2.0 s | 3.2 s |

Size says nothing about depth, so an unrelated job can be the reference. The text therefore names it. That estimate was withdrawn
once a phase was late by half of the expected total. A cluster that is rebuilt from empty disks each night has no history.

## The job's own pace

Those four jobs all ran at one speed, which hid the flaw: the estimate was the reference's time, scaled by size, minus the elapsed time.
A trial in a browser saw "about 1.93 s" with 28 s to go, and "about 27.5 s" with 3 s to go.

| option | result |
| --- | --- |
| Take the pace from the finished phases only. | Not built. It learns nothing during the rounds, which are half of the time. |
| Use the block count as the position. | Not built. It levels off long before the rounds end, and its final value differs between inputs. |
| **Use the phase and the round as the position, and the block count as a check.** | Chosen. A job records up to 24 milestones, spaced by time, and its summary keeps them. The ratio of the two jobs' times at the same position scales the rest of the reference. An input of another depth has other block counts in the same round, and gets no estimate. |

Five `ids` jobs of 4.0 to 4.4 million states with three seeds, in this order, on 2 workers with one core each. Each job's reference is
the one above it. A busy loop on a worker's core halves its speed. The machine had a load of about 150, and the status was polled
about twice a second. One run each, of e0df8852 (old) and 87287066 (new).

| job | seconds, old / new | polls with an estimate | mean error | largest error |
| --- | --- | --- | --- | --- |
| seed 1, no history | 10.5 / 11.6 | 5 of 18 / 6 of 20 | 1.0 / 1.2 s | 1.8 / 2.0 s |
| seed 2 | 7.7 / 9.3 | 14 of 14 / 9 of 16 | 2.1 / 0.7 s | 3.6 / 1.3 s |
| seed 3, both workers at half speed | 25.9 / 22.8 | 32 of 39 / 30 of 35 | 9.7 / 2.5 s | 17.7 / 4.5 s |
| seed 1, full speed again | 11.3 / 11.5 | 20 of 20 / 10 of 20 | 8.7 / 2.0 s | 12.3 / 3.5 s |
| seed 2, one worker at half speed | 20.2 / 21.9 | 35 of 35 / 21 of 38 | 5.1 / 3.1 s | 8.4 / **11.5 s** |

The price is that a third of the polls have no estimate: none is given in the first 15% of the reference's time, and different seeds differ enough
in their early block counts to fail the check. The largest error was an early estimate, when little but `index` had set the pace.
The pace is the mean since the start, so it lags behind a change of speed, and repeated work after a fault makes it too pessimistic.

On a real cluster the old estimate gave a job of 37 s "about 22 min", from an unrelated reference. Since the pace needs 15% of the reference's
time, an estimate from it is now below six times the job's own computing time. Another job said "about 32.9 s" at the start of a verification of 4 minutes.
Without a reference, the rate of the output used to stand in for that of the verification; now only the verification's own rate counts.
Neither job was run again.

## A lost quorum

With three of five nodes paused for 20 s, the epoch survived, and the pause used to count as rounds. Time with neither progress nor a
write to etcd is now an outage: 20.0 s in that trial. With three of five killed, the first text said "5 of the 5 voters have been down",
because the survivors had lost their leases too. The cause now gives no count.

A node also counts as disconnected after its own pause. When it then became the coordinator, it blamed the quorum for the next fault
within 15 s. The cause now names the quorum only for an epoch that this node knew before its disconnection. A node that was paused
alone during the same epoch, without being its worker or coordinator, can still name it wrongly.
