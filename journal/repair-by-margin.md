# Repair by margin

## Problem

Two bugs had one cause, a timer. After `repair_delay_seconds` (30 minutes), a node that was down lost its slots for good, and the others added parity.

- Too slow: 12 nodes were replaced one by one with `cluster add`, 30 s apart. The seventh replacement lost a result.
- Too eager: from four nodes on, a longer outage [doubled the stored bytes](bugs/storage/long-outage-fills-disks.md) of a node, also after its end.

A shorter timer fixes the first and makes the second common. So the question became where a slot may move, and not when.

## Design

Stripes remain a pure function of the placement log; `slot_reassignment.cpp` is the new step of the replay. The log records facts about nodes, never moves.

| choice | rejected alternative |
| --- | --- |
| The log names the nodes that are too full to substitute. Its writer asks all nodes when it suspends one. | Logging each move takes an event for every earlier version: quadratic. Letting a full node hand its slot on makes two full nodes pass it back and forth. |
| A node that becomes full causes no version; one that gets space does. | With both, a disk near the limit appends for as long as an outage lasts. |
| Each moved slot has a stack of the absent nodes that it returns to. | With one owner, the slot would not return to a replacement after that node's own outage. |
| The quarter of free disk does not apply to the slot of a retired node. | With it, a fleet whose disks are 80% full would lose a sixteenth of a node's fragments at every replacement. |
| The fragments of a retired node are rebuilt at the idle rate, also beside a job. | At 4 MiB/s, 30 s rebuild only 120 MiB of segments. |
| All slots of a node in one stripe move together. | A stripe of 12 that removals have put on 5 nodes would shrink to 5 slots, with 6 data fragments. |
| Versions that belong to a removal use the old rules. | `cluster remove` promises that the data survives a tolerated loss when it returns, also beside dead nodes. That needs doubled slots and parity. |
| Growth adapts a stripe only while no member is suspended. | Otherwise the spreading and the parity of a larger cluster would react to an outage. Growth retires the nodes that are down anyway. |
| `fully_redundant` ignores the slots of retired nodes; the audit still checks each segment against the losses of the present members. | "No slot lacks a holder" stays false for ever: a version that begins between an addition and a retirement has one slot more than the cluster has nodes. |

**Freeing.** A former holder deletes a fragment once the present one confirms a synced and verified copy under a log with the same digest. Confirmation and deletion
take one mutex, and the deletion compares the log again. Without that, the slot could move back between the two, and both nodes would delete. A node that has
just returned waits until the log has its return: it would otherwise hand its own fragments to its substitute.

**Failed writes.** The writer knows the attempts whose reference no caller will get. Two attempts can have the same reference, so it compares them with the acknowledged one.
Holders remember the discarded segments, because the repair would copy a replicated one back from a holder that was down. This replaces the rule that sent input only to full holders.
Deleting all input that a seal does not name was not built: other writes to a sealed job would race with it, and the input is freed when the job ends.

## Numbers

`replacement_test` runs the real retirement, proposal and replay on simulated disks. Clusters of 3 to 40 nodes, each replaced three times over in four orders, lose no segment.

| adjacent nodes down | mean stored bytes of the others | largest | after the return |
| --- | --- | --- | --- |
| 2 of 5, 5 of 12, 15 of 31, 40 of 400 | 1.00 | 1.00 | 1.00 |
| 13 of 40 | 1.19 | 2.01 | not measured |
| 133 of 400 | 1.16 | 2.07 | 1.00 |
| 199 of 400 | 1.54 | 2.10 | 1.00 |

| every node replaced three times | versions | log | replay of the first version |
| --- | --- | --- | --- |
| 31 nodes | 187 | 4 kB | 0.014 s |
| 400 nodes | 2,401 | 56 kB | 1.1 s |

A node replays each version of which it has data, once after its start. It used to replay all versions to find its peers, which is quadratic; from 65 versions on, it asks all nodes instead.
Nothing shortens the log. Hundreds of retained jobs from different versions of such a log would make a restart take minutes.

Real nodes ran side by side on four cores of one machine, at a load average above 100. Every machine was destroyed and replaced in turn, 30 s apart, with a complete,
a paused running, a queued and an uploaded job, and a new job after each replacement. All results had the right digest, and the cluster became `fully_redundant`.

```sh
DFAMIN_FAILURE_TIMEOUT_SECONDS=4 DFAMIN_REPLACED_NODE_COUNTS=3,5,12,31 python3 -m pytest tests/integration/storage/test_replacement.py -k turn
```

| nodes | 3 | 5 | 12 | 31 |
| --- | --- | --- | --- | --- |
| seconds of the whole test | 112 | 172 | 407 | 969 |

Those inputs are small. In one more run, five nodes stored 194 MiB each at first and about 480 MiB at the end, while a job committed 347,000 rounds and each replacement
coincided with an upload of 81 MB. The cluster was `fully_redundant` 30 s after the last replacement. Nothing was measured on a real network.

## Independent test

A model that wrote none of this code read it for deletions of needed fragments, and found none. It then ran 3,000 random histories of 8 steps on the simulated
fleet: growths, removals, outages, and replacements of up to four machines at once, in either order, on 3 to 47 nodes. None lost a segment. But **422 ended with all members
running and a segment that a tolerated loss would destroy**, for good. The nodes reported full redundancy; only the audit, which omits checkpoints, kept the cluster's value false.

The cause is a stripe that is wider than the cluster has become, without a removal. Three machines are added to five, a segment gets 4 + 4 fragments, and three machines
are destroyed before the peak rises. Five members then tolerate two losses, and the segment one. Nine of the histories needed neither a batch nor a removal:
10 nodes, one replacement, and one lasting failure. The simulation had missed the batches because it let added nodes raise the peak at once.

| option | verdict |
| --- | --- |
| Tell the operator to `cluster remove` the retired nodes. | Rejected: a fleet that waits for `fully_redundant` stops, with less tolerance than documented. |
| While all members run, move the slots of retired nodes to any node until the stripe survives each tolerated loss. | 0 of the 3,000 histories remain. But it also doubled slots after three dead nodes of seven were replaced, although the segments of that stripe had a smaller code. |
| The same, but a slot whose holder was suspended when the version began does not count, and writes avoid it. | Chosen. Without the second part, a node that is healthy just before the log has its return would raise the data count. |

So a retirement can now give a node a second fragment, like a removal. An outage of a cluster that has only had its present size still cannot.

| one node is down 1,440 times for 30 s | log | replay of the first version, in processor time |
| --- | --- | --- |
| 5 nodes | 58 kB | 0.007 s |
| 31 nodes | 58 kB | 0.05 s |
| 400 nodes | 66 kB | 1.4 s |

The same model compared the changed fault tests with their predecessors, and read the verifier's changes for the two ID widths. It found no way to
accept a wrong result below 2^32 states. Two storage tests had become weaker: one compared the stored bytes only after the outage, whose end now frees any excess, and one
no longer checked the reason for the missing redundancy. Both are restored.

## What failed

- Admission and the job reserve counted retired nodes as members that are down. After a replacement of all nodes they assumed whole copies on every node. No test of small
  inputs showed it; it was found by reading every use of `removed`.
- Twelve real nodes kept their results, but never became `fully_redundant` again. A killed node still held its lease when its replacement registered, so the peak was 13.
  The simulation has no leases, and showed the same only for machines that are added first. See [retirement](retirement.md) for the fix.
