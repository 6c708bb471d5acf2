# Making the progress rules strict again

The progress window of the fault harness had grown from 50 to 180 s. The rule `stall` was to compensate, but ran in no schedule. It now runs in
every window, with its limit of 30 s unchanged.

## What it showed

| schedule | longest standstill, one figure per run | cause |
| --- | --- | --- |
| `hung_coordinator_disk` | 58, 55 s | The node withdraws after 27 s, but still answers polls and keeps its work. The next coordinator starts its 30 s anew. |
| `hung_disks_with_relays` | 31 s; 13 s | Not analyzed. A worker may take 30 s to start an epoch. |
| `coordinator_without_relay` | 27, 28 s | The coordinator resigns after 14 s. Its successor needs 12 s more to exclude it. |
| `reboot_beside_broken_link` | 15, 25 s | A member without a leader yields after 10 s, and the next job is accepted 12 s after the rejoin. [Shortened](bugs/etcd/yielded-voter-keeps-lease.md). |

The first two are [fixed](bugs/storage/hung-worker-disk.md), and so is [the third](bugs/jobs/resigned-coordinator-stays-in-epoch.md). A schedule with an open bug ends as an expected failure if it violates only that rule. Such a mark cannot be strict, because the timing decides.

`frequent2` violated `minority_progress` while it shared four busy cores with two other schedules. Its job committed 921 rounds in the 180 s, and was
mostly seen rebuilding its index. Without kills, the next job took 20 s. It has the same kind of mark.

`unequal1` passed one of three runs beside other schedules, and is marked likewise. A reviewing model showed that marking `completion` and `timeout` too would hide a lasting stall, so those still fail it. In one failure, a search of over 3,000
exchanges took 52 s, and its job 123 s; the exchange count rose throughout. In the other, a job did not end within 180 s of the last fault.

## Purposes

`memory1` no longer ran out of memory, because the engine adapts to its share. With 16 threads instead of 3 it does again.
`unequal1` asserts unequal shares through the log, `spill6` scratch files, and `checkpoint3` a second attempt.
