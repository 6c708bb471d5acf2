# The majority rebuilds etcd by itself

## Problem

Five voters stalled a cluster of any size until an operator ran `cluster recover`. A start gate decided from the Raft logs whether a rebooted voter may
restart, asked running voters to yield, and edited etcd's log against forks. And a store that had forgotten an acknowledgment or a promise counted in a majority at once.
[docs/design/rebuilds.md](../docs/design/rebuilds.md) has the result.

## Admission

| option | outcome |
| --- | --- |
| Admit only by a completed publication or an import, as in the model. | It deadlocks where no store can be admitted: at the first start, and if all stores are lost beside an intact etcd. Rejected on paper. |
| Apply the rebuild's rule, with its bound on rollbacks, to publications. | It needs that bound in the publisher, and saves only a rebuild. |
| **Also admit if all members have synced a round that began after each was heard.** | Chosen. Whatever one store has forgotten, another one has. |

A node is added to the members only once it is admitted. Otherwise the joint list of 9 and 400 nodes needs stores that only its own publication can admit.

The node constructs its services again after a rebuild, so "this rebuild has counted me" cannot stay in memory. It is in the seal, which a reboot invalidates, and not
in the store's file, which a snapshot would restore.

## A fork must not win by rebuilding

The model has no forks. With the gate deleted, machines that are rolled back to before a growth rebuild by themselves, and a higher generation used to continue all
lower ones. The grown cluster would have joined the fork, and its jobs would have become unadoptable. Found by reading.

So only the operator's rebuild overrules earlier histories (`settled_generation`). An automatic one must have seen the other side's last completed change of the members.
That has no false positives, because the first write of a change is published before the second is made. The grown side ignores such a fork, and rebuilds once more.

## Overload

A rebuild is safe, but makes an overload worse. So an etcd that has a leader gets three times as long, the stall counts only time in which the node ran, a majority must answer within 2 s, and
only one member asks all others. The first runs, at a load average of 150 to 300 on 32 cores, found two faults:

- Each write of the import had 3 s, although it has no other member to turn to. Two rebuilds in a row failed after their promises.
- A node that had heard of the new generation, but not yet restarted its services, still had the old stall, and made all stores promise again. The stall now belongs to one generation.

## What was not deleted

The data of releases before 0.5.0 has no stored records, and a copied or rebooted directory of it must open. So 75 lines of the gate remain, for that case alone, and wait for all voters.
The yielding, the count of uncertain voters and the edit of the log are gone. The supervisor's timers are in `MemberPolicy`.

## Costs

A power failure of all machines now costs a rebuild: 10 s from the start of three nodes to their registration, in one run on the overloaded machine, of which 5 s are the wait for later nodes.
Release 0.3.0 needed 2.4 s. `no_disk_rollback` avoids it.
