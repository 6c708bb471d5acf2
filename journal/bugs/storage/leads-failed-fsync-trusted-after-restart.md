# After a failed fsync and a restart, a node confirmed records that it could not load again

Suspected by a reviewer and reproduced by a tester, both models. Thin volumes under two record files returned errors, the nodes restarted, and a job completed. After a reboot, both files were damaged.

**Cause.** Linux marks the pages of a failed write as clean. The next process read the frame from the page cache, and trusted a new `fsync`, which wrote nothing.

**Fix.** A process whose `fsync` fails writes a new file. A starting one evicts the cached pages, and writes the frames after the synced size again in place.
A new file at each start was rejected: after a power failure, nodes with full disks could then delete no job.

The other files of a node were checked by reading the code. Packs are truncated after a failed sync, and read from the device at the start. State files and markers are
written whole to a new inode. etcd's files are etcd's own: it exits, and may then trust its cached log, but the stored records repair what it loses.

**Cost.** One read of the file from the device at the start.

**Test.** `FileIsReplacedAfterAFailedSync`, `FramesOfAFailedSyncAreWrittenAgainByTheNextProcess`. With the tester's volumes, the node now moves to healthy blocks, and no request fails.
With all free blocks failing too, 0.5.0 lost the job, and the fix kept it (one run each).
