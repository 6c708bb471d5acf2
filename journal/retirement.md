# Retiring dead members

## Problem

Five nodes were replaced one at a time with `cluster add`, 30 s apart, as a fleet of preemptible machines does. The fourth replacement ended
the quorum for good. Up to nine nodes every node is a voter, and a dead voter was replaced only if there were more than nine candidates. So the voters
grew to 6, 7, 8 while five ran, and at four of eight there was no majority. The manual said that a failed machine needs "Nothing".

## Options

| option | verdict |
| --- | --- |
| Drop every member that is down for five failure timeouts. | Rejected. Five nodes with two down would shrink to three, then two disks would be a majority of the records. An outage must not lower the tolerance that the operator has paid for. |
| `cluster add --replace ID` | Rejected: an option fixes no loss, and an autoscaler does not know which machine it replaces. |
| Retire dead members only while there are more members than were ever live at once, rounded down to an odd count. | Chosen. |

The first draft stored the peak, and a count of the removals that had already lowered it. Only its odd floor matters, and retirement never goes below that. So
the members are fewer only after a `cluster remove`, and `clamp(previous, live, members)` is the whole rule.

## Details

- Without a record, as after an upgrade, the minimum starts at the member count, not the live count. An upgrade during an outage would otherwise shrink the cluster.
  Dead nodes that an earlier release has accumulated therefore still need `cluster remove`.
- An added node raises the peak only after it has held its lease for five failure timeouts. The first version counted leases, and a killed node still has one when its
  replacement registers: 12 nodes got a peak of 13, so one dead node stayed a member, and `fully_redundant` never returned. The nodes of `cluster init` count at once,
  or an outage in the first 20 s would shrink the cluster.
- Every node times the outages. With timers only on the coordinator, a fleet that replaces its oldest machine first often takes the coordinator, and restarts them.
- A retired node that holds a lease is a member in every view at once; the record follows.
- An accepted job still counts on the memory of retired nodes. Twelve nodes retire the first one that is down, and the job must not fail for that. Admission and
  the job reserve do not count them: after a replacement of all nodes they assumed that half the cluster was down.
- A retired node stays `down` in the status and the metrics, for the same reason: nobody may have replaced it.

Replacements faster than the lease plus five failure timeouts (24 s by default) can outrun the rule.
