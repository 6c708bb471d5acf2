# Above 31 nodes, snapshots on over a third could make a rebuild miss the latest records

A known issue of 0.5.0. A rebuild assumed that at most a third of the rebooted members had returned to a snapshot, so that 334 of 400 resumed after a power failure.

**Fix.** Any minority counts, as in smaller clusters.

**Why no fix resumes without the silent nodes.** Take a majority that consists of the silent nodes and a minority R. In one history, all machines lose power at once. In another, only the others do;
the majority accepts a job, as it must, and then R returns to snapshots of that moment. The answering nodes have the same disks in both. So a larger write quorum or a lease cannot
tell them apart while any majority may work. Only knowledge from outside the disks can, which is what `no_disk_rollback` states.

**Cost.** After a power failure of all machines, 399 of 400 must return instead of 334, unless the operator runs `cluster resume` or has set `no_disk_rollback`. The manual's installation now advises that for physical machines.

**Test.** `RebootsMayHideSnapshotsOnAnyMinority`.
