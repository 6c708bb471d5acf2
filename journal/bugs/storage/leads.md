# Suspected faults of storage

**Found by** testers, which are models, by reading the code. None had been reproduced.

| suspicion | finding | fix and test |
| --- | --- | --- |
| A hung read is never noticed, because the disk probe only writes. | Real. It also blocked the repair and the writes to that group. | A read or scan without progress for 40 s is a disk error. `HungReadOfAPackIsReportedAlthoughWritesComplete` |
| An unreadable checkpoint pack stalls its job for good. | Real, but only beyond the tolerance. | After a minute the checkpoint counts as lost, unless the input is unreadable too, as after a wrong `chown`. `CheckpointInPacksThatStayUnreadableIsLostUnlessTheInputIsUnreadable` |
| A checkpoint in a newer pack starts a new attempt. | Not for packs, but for a newer checkpoint or slice table. | Only an older one is discarded. `test_checkpoint_of_a_newer_release_stalls_its_job` |
| Replaying the placement log is quadratic, under a mutex that writes need. | Real, after each change of the log. | A new log continues from the stripes of the previous one, and no replay holds the mutex. The first repair pass of a process is still quadratic. `ToleranceTest` compares both replays. |
| A full disk blocks a removal without saying so. | The command names the node and "disk is full". | `test_node_removal.py` already checked it. |
| Records count as stored after a failed write whose pages Linux marks clean. | No: a failed append is truncated, and the next scan evicts the pages first. | In one run on a loop device whose backing store was full, the job later completed from that disk alone. |

**Cost.** Packs that become readable after more than a minute no longer save the committed rounds.
