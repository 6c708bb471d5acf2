# Fault testing

## Problem

The modules' own tests inject the faults that their authors thought of, and read the system's own reports. The
guarantees are about what clients see. So the harness was written separately from the product, judges only a
history of client commands, and takes expected bytes from its own Hopcroft implementation.

## Design choices

| question | chosen | rejected |
| --- | --- | --- |
| power loss | ext4 on a loop device, shut down without a journal flush. Creating a disk takes 0.15 s. | An `LD_PRELOAD` shim (not built): it needs no root, but cannot see the system calls of etcd, a Go program. |
| reboot | A file mounted over the boot ID, which the voters' start gate reads | Restarting the process: it never reaches the gate's hardest branch, where the worst bug was. |
| aiming at a phase | Following the node logs every 4 ms | Polling the status, which is written every 0.5 s; most phases of a small job are shorter. |
| stale answers | Observers that ask one node without failover, also across a partition | Ordinary clients only: failover hides a stale node. |
| delay | A TUN device that returns packets late | netem, which the test kernel lacks |
| cleanup | The harness is process 1 of private namespaces | Teardown code, which a killed harness does not run |

## Bugs found

No schedule produced a wrong result, a lost job or a decreasing `committed_round`. All four bugs were about liveness.

| schedule | symptom | cause | state |
| --- | --- | --- | --- |
| seed 11 | Permanent stall with all five nodes up, after four reboots within 8 s | An etcd learner never campaigns, so it kept reporting its old leader. Two rebooted voters took that as proof of a quorum, and waited for it instead of forming it. | fixed |
| `minority_partition` | Nearly every command took 5 or 10 s, or reported an outage, although a majority was healthy | A cut-off node sent heartbeats while its etcd call timed out, and the client gave up before it had tried all nodes. | fixed |
| seed 30 | With 10% packet loss at one node, jobs of 0.6 s took about 30 s. After 89 s the healthy end of a link was excluded. | The slowness detector missed retransmission delays. It now uses the mean round trip. | fixed |
| `repair_under_load` | `fully_redundant` stayed false for 180 s after a node was down for 4 s | Any write in flight cleared the flag, and a busy node never told a peer about the writes that it had missed. | fixed |

Because of the last one, seeded schedules start no new job while they wait for redundancy. `repair_under_load`
keeps the case with load. Burst schedules were added after seed 11, to interrupt recoveries more often.

## Campaign

Seeds 1 to 253 and bursts 1 to 47 ran on eight cores of an overloaded machine, on six successive builds. Only seed 11
failed, on the first build. The last 151 schedules ran with all three fixes, and passed.

| | count |
| --- | --- |
| clusters of 3, 4, 5, 6, 7 and 12 nodes | 91, 38, 97, 14, 42, 18 |
| faults; of them power losses | 1,531; 298 |
| faults aimed at each phase from upload to download; at a recovery | 45 to 66; 72 |
| faults without a trigger, or whose trigger did not occur within 8 s | 186 |
| full shutdowns followed by a stale quorum | 46 |
| jobs; recoveries; checked downloads | 3,845; 517; 7,126 |
| commands; of them failed or refused | 79,715; 8,628 |

The harness missed one data-loss bug that an integration test hit: a write confirmed by a single node, right after a
cluster's first start ([recovery.md](recovery.md)). Every schedule waited for a redundant cluster first. `first_start`
now starts the clients together with the nodes; it has only run on the fixed code.

Packet loss is the costliest fault. It added 22 s (median; maximum 44 s) to the benchmark job, and 11 s (25 s) in
three more runs after the detector's round-trip threshold was lowered.

## Mutations

| mutation | schedule | reported |
| --- | --- | --- |
| no fencing | `stale_committer` | `committed_round` fell from 3,001 to 32; a cancelled job ran again; a complete job's result became unreadable |
| no fencing | `delayed_commit`, which [replaced it](promise-audit.md#reaching-the-fence) for this mutation | a complete job's `committed_round` fell, and its digest changed |
| no fsync of fragments | `total_power_loss` | a complete job's result had no readable fragment |
| wrong merge, no verification | `no_faults` | wrong digest and wrong bytes |
| wrong merge, with verification | `no_faults` | a second attempt, then `failed`; no wrong result |

## Wrong guesses

- A power loss unmounted the disk and ran `mount -o loop` again. Once, in `burst9004`, the node then could not read its
  configuration. `mount` reuses a loop device that is still attached, and so the file system that was shut down; holding
  the mount in another namespace reproduced the error. Each mount now gets a new device.
- After the engine became faster, the mutation without fencing went unnoticed: all three pauses of `stale_committer` came
  after the job's last round. With a job of 15,000 rounds it was caught in three of three runs. Run the mutations again
  after speed work.
- `long` schedules were meant to make more recoveries resume above round 0. They do not: 58 of 112, against 159 of 313
  for plain seeds. They stay for their threads and their connection faults.
- The first version of `test_redundancy.py` failed before and after the fix. It uploaded once the node was known to be
  down, and such a write assigns the node no fragment.
- The cost of a fault was first measured as added job time. Killing a worker "saved" 6.5 s: the load of the test
  machine varies, and a deep job is faster on fewer nodes. The longest gap between commits is the steadier figure
  for an outage; added time still shows slowness.
- A benchmark job of 8,000 rounds ended about a second after its first commit, before any detector could act.
