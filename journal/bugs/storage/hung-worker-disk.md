# A worker with a hung disk blocked the job for ever

Also found as `control-hung-disk-blocks-queue`. Both finders are testers, which are models. The job stayed `running` in `load`, without a reason.

**Cause.** The worker blocked in a write before it joined the epoch, but answered every poll. No rule of the fault detector covered a
node that had not joined, or one whose ranks were blocked while nobody waited for it.

**Fix.** One rule behind the specific ones: a worker is stuck after 30 s without joining, or 60 s in which its ranks use no processor time, move no
bytes and wait for no other node. The processor time is that of the rank threads, because repair and scrub keep the process busy. At most half of the
healthy nodes are excluded. The fault is a transient error, so it stalls the job with its reason if it recurs, and never fails it. A blocked worker also declines work.

Those timeouts stopped jobs for 31 to 58 s, above the harness's limit of 30 s. A worker therefore also reports when its disk has completed no write for 5 s. It then declines
new work, and is excluded after 12 s of inactivity, or once it gives up its lease. Shortening the disk's timeout instead would have cost a busy disk its vote.

**Cost.** A disk that blocks its worker for 12 s causes a recovery, unless the job needs that node or most disks are stalled.
A tester showed that nodes with full disks counted as substitutes, which repeated the recovery. Nodes that declined the last plan no longer count (`NodeThatDeclinesWorkIsNoSubstitute`).

A rank that loops for ever uses processor time, and is not told from a long step.

**Tests.** `FaultDetectorTest.WorkerWhoseRanksAreBlockedIsExcluded`, `WorkerThatDoesNotStartIsExcluded`, `NoWorkerIsExcludedIfAllAreStuck`, `StalledDiskExcludesOnlyAWorkerThatItBlocks`; the schedules with hung disks;
`test_blocked_io.py`.
