# Overload of the control plane

The schedule `paused_relays` runs 15 nodes and 9 etcd members. On 2 cores, beside a second schedule, it missed its 180 s limit for
progress, lost 94 leases, and kept replacing voters after the fault had ended. A cluster that stays overloaded once the cause is gone
would be as bad on 400 machines.

All runs here are `paused_relays` and `coordinator_without_relay` at once, so 26 nodes and 18 members, pinned to one or two
virtual cores of a busy 32-core machine. One core reproduced the collapse every time.

## Causes

We had blamed the replacement of voters. It was wasteful, but a profile of the collapsed cluster showed two other loops:

| share of the core | work | why it grew with the overload |
| ---: | --- | --- |
| 31% | TLS handshakes that etcd accepted, and the nodes' cryptography | A request that times out closes its connection. The timeouts were fixed at 1 to 3 s. |
| 20% | page faults in `read_raft_log` | A voter without a lease read its log twice a second, including 64 MB of preallocated zeros. |

Also, a pooled connection served any member, so each read that two members must confirm cost two handshakes, even on an idle cluster.

## Changes

Each row includes those above it. The figures are leases lost on one core in the same two minutes after the start, one per run.

| change | leases lost |
| --- | --- |
| none | In two runs the clusters did not become healthy in 180 s. A third lost 436 leases in 15 minutes. |
| load reports leave etcd; [voter replacement](#voter-replacement) | 85, 44 |
| a pooled connection stays with its member | 22, 19 |
| an attempt's timeout grows by six times the mean latency, at most 3 s | 1, 0 |
| the lease thread has etcd's priority | 0, 0 |
| the log reader stops at the end of the written records | 1, 0, 0 |

The last two rows show no gain of their own. We kept the priority because voters, whose etcd at nice -10 outweighs their node nine
to one, had 24 of the 27 expiries in four runs that did not collapse. In a collapse, the other nodes lost as many leases or more. The log reader matters whenever leases are lost for another reason.

The load reports were four Raft writes a second. Without them, nine idle members used 0.33 instead of 0.42 cores. `cluster status`
already asked every node for its storage status, so that reply now carries the load too. Admission uses it as well: on 400 local
nodes a small `submit` took 0.25 to 0.49 s, against 0.29 to 0.39 s before. Their start lost no lease, against 19; one run each.

A review by a model found that writes should not count towards the mean: a slow disk would delay a renewal's move to another member until the
lease was lost. With only the other calls, three more runs lost 0, 5 and 0 leases. A run without growing timeouts beside them lost 2,
so on that quieter machine their gain did not show.

**All changes together**, `3eab102` and `59bcc0f` alternately on an idle machine: two local clusters of 15 nodes started on one core,
each with a client that submits small jobs for 90 s. They completed 20, 18 and 16 jobs before, and 36, 38 and 33 after; they lost 5, 11
and 14 leases before, and 0, 0 and 3 after.

**Result on two cores.** Side by side, the old version failed `paused_relays` and the new one passed. Three runs of the new version
needed 130 to 144 s of the 180. On a quieter machine the old one had passed twice, in 128 and 129 s. What remains is mostly work: two jobs of
3,001 rounds on 12 nodes are ahead in the queue, and etcd takes about half of the processor time. On one core that limit is still missed.

## Voter replacement

| defect | change |
| --- | --- |
| A starting learner waits about 10 s for each paused member. | Voters that fail together are removed together, and learners join after that. |
| etcd admits one learner at a time, but the 20 s to join ran for the waiting nodes too. The third was passed over as its turn came. | The time runs only while a node is free to join. |
| When every join takes over 20 s, each is abandoned for another. | Each node that was passed over adds 20 s to the limit. |

Three voters of a paused zone were replaced in 32 and 29 s before, and in about 15 s after, on two cores; in 6 s on four.
Without a spare node nobody is passed over, so the limit stays at 20 s. Two spares that both fail at once reset each other's timers,
which delays their replacement.

## Tried and not kept

Seconds for both schedules on two cores, two runs each, all at the same time:

| variant | seconds | why not |
| --- | --- | --- |
| none | 289, 282 | |
| no spinning in waits | 235, 257 | Small collectives take [five times as long](waiting-for-messages.md) on free cores. |
| no spinning for 100 ms after a spin that shared its core and failed | 276, 254 | With 8 nodes on 4 cores, a deep job's median rose from 3.8 to 4.2 s. |
| one Go thread in etcd | 272, 259 | It would cap the voters of large clusters at one core. |
| the last two together | 230, 223 | |

A Raft heartbeat of 200 ms instead of 100 saved 8% of idle etcd's time, and not listing the members at each check 9%; one run each.
The first leaves only five distinct election timeouts, and the start gate needs a current member list.
