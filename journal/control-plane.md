# A control plane that is linear in the node count

## Problem
On 400 machines, 400 simultaneous part downloads took about a minute and healthy nodes lost their leases. After a restart of
all nodes, no download finished within 60 s. 1,000 nodes needed 160 s to register. 150 local nodes showed none of it, and the
logs of the failing run were lost (`scaling.md`). So we listed everything whose cost grows with N².

| cost | change |
| --- | --- |
| Every node watched the membership in etcd: N messages per registration. | Only voters watch. Other nodes long-poll a voter, and one reply holds all changes since the last. |
| Every uploader read the records of all parts. | Parts are keyed by their end state, and an upload reads its neighbors. |
| Every waiting client read the progress twice a second. | The interval is 10 ms per node, and at least 0.5 s. |
| Each download response began with an etcd transaction. | A complete job's record comes from the mirror. |
| Each downloading node read the directories of all 800 or more output segments. | A result index, sorted by state; a part reads one or two index segments. |
| A read of many small ranges called all nodes at once, and hedged them all when replies queued. | At most 32 calls are in flight. |
| One node's return made every node compare its inventory with nearly all others. | It is compared only with the node that returned. |
| The first all-to-all opened 160,000 TLS connections at once. | Each host opens 20 links a second in the background. |

## Measurements
Single runs on two-core virtual machines. A run on 400 costs about 150 core-hours, so the changes were measured only together.
**We do not know which of them removed the download stall.**

| | before | after |
| --- | --- | --- |
| 400 part downloads of the 2-billion-state result | 57 and 58 s (two were timed) | median 6.0 s, longest 10.0 s |
| the same after `kill -9` and restart of all nodes | none within 60 s, begun after 40 s | median 5.3 s, longest 9.0 s, begun after 20 s |
| leases lost in that run | many | none |
| 384 nodes on 32 machines: start to `fully_redundant` | 28 s | 13 s |
| 1,000 nodes on 100 machines: all healthy | 160 s | at most 19 s |

The default failure timeout could then return from nodes / 50 to nodes / 100 seconds, which is 400 renewals a second.

**etcd's priority, by itself.** With 1,000 nodes on 100 machines and voters that shared theirs with nine other nodes, etcd got
0.19 of a core during a job. About 210 leases expired and 70 nodes were dropped. At nice -10 the same job lost no lease and
completed in 490 s.

## What the relay broke
A review by a model found five defects in these changes. Each now has a test.

1. **A wrong answer.** Reading only the neighboring parts left a window in which two different inputs were both accepted under
   one name, in 11 of 150 tries. The transaction now compares the whole key range that was read.
2. A node whose seeds had all been replaced knew no voter's address, and never rejoined.
3. A coordinator that reached etcd but no relay kept its term with a stale mirror. It now falls back to watching etcd.
4. Without the lease check, a cut-off node held a transfer for 20 s instead of refusing it.
5. A poll skips states. A node that was cut off for 8 s never saw itself as down, and so reported `fully_redundant` without the
   writes that it had missed. Repair now reacts to a changed registration revision, not to a transition that it has seen.

## Not built
A tree of relays under the coordinator. Nine voters serve 1,000 pollers, and a tree would need repair whenever a node fails.
