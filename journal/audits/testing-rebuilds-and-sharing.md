# Testing the automatic rebuild and concurrent jobs

A model that had written none of this code read it against its invariants, and recorded clients under faults. All runs shared 4 cores of a machine
with a load average of 100 to 370, so the times are upper bounds from single runs.

## Promises and their checks

| promise | check | outcome |
| --- | --- | --- |
| No accepted job is lost, no end or round is taken back, every download is right. | the safety rules, on the schedules below | held |
| Jobs go on while any minority is down. | `minority_progress`, `stall` | **failed**, fixed |
| A cut-off voter starts no epoch after five failure timeouts. | node logs | **failed**, fixed |
| Overload alone starts no rebuild. | rebuilds in the logs of `concurrent105` (8 nodes, no power loss) | none |
| Only an operator merges forks that have each changed their members. | had no test; `ForkRebuildTest` | held |
| A drain ends within 20 s; the queue keeps its order. | the fault `drain`, `queue_order` | held |
| No node computes for two epochs. | reading only: `dfamin jobs` does not list workers | no defect found |
| Nothing is lost when the tolerated nodes return with old disks. | reading only | **too strong**, narrowed |

The new schedules `rebuildN` run four clients with priorities. All nodes lose power, and the node that rebuilt etcd fails as the first job resumes. A drain of a
minority and a power loss of a majority follow. Seeds 101 to 110 ran, and `concurrent104`, `concurrent105`, `relay5`, `cut_off_voter_majority` and `destroyed_voters`.

## The only voter fails

A rebuilt etcd has one voter, and the others took 21 s to join on 11 nodes. If it failed, the next rebuild waited the full 20 s. Up to 9 nodes, the harness postpones its
progress check in that window, and so hid this. `relay5`, which CI runs, has 15 nodes and a fault on a voter 8 s after a power failure.

| timeout | longest stall on 11 nodes (limit 30 s) |
| --- | --- |
| 20 s | 32.0, 28.9 and 34.8 s |
| 10 s if etcd lacks voters and a listed one is silent | 22.7 and 21.5 s; 7.2 s in a run that needed no second rebuild |

5 s was not tried: on 400 nodes the only voter may be silent from the registrations alone. A voter whose node answers keeps the 20 s for the same reason.

## An epoch in the replaced etcd

No rule caught this, only a log. When a partition ended, the old voter's store received the publications of the new etcd, 2 s before the node heard of that etcd. Any
completed publication opened the `WriteBarrier`, so the node started an epoch. The members refuse that generation, so no client saw it. The barrier now compares generations.

## Snapshots on more than a third

Storage now survives any minority of 31 nodes, but a rebuild allows for undetected rollbacks on only a third. If 12 of 31 machines return from snapshots while 4 others are down,
and exactly those 16 had synced a record, the rebuild misses it. Allowing for 15 would make every power failure wait for all 31 nodes. The guarantee now states the limit.

## Changed tests

- No changed fault test of the two authors had to be restored. `queue_order` is weaker only with three or more clients, where overtaking is now allowed.
- `test_restore_cancels_an_unfinished_recovery[True]` does not show what its name says, nor did it before: a copy over the directory keeps the request.
- `test_upgrade.py` expected the *last* recovery to start from round 0. It failed when the job grew from 2 to 3 workers in its second attempt. No recorded job has a recovery, so any one from round 0 shows as much.
- `ReplacesAVoterThatIsGone` passed three times, in 30 to 83 s. Its one failure has no log, and its cause is unknown.

## Not tested

More than 15 nodes, and so neither the codes for 31 nor a slow start of 400; sanitizers.
