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
| no fencing | `delayed_commit`, which [replaced it](audits/promise-audit-0.1.0.md#reaching-the-fence) for this mutation | a complete job's `committed_round` fell, and its digest changed |
| no fsync of fragments | `total_power_loss` | a complete job's result had no readable fragment |
| wrong merge, no verification | `no_faults` | wrong digest and wrong bytes |
| wrong merge, with verification | `no_faults` | a second attempt, then `failed`; no wrong result |

## A reboot that overlaps a second fault

`long10004` [failed](audits/promise-audit-0.1.0.md#defects-of-the-third-audit) `minority_progress`, and failed again in one more run. Of three nodes, B rebooted,
A was cut off 0.7 s later, and the harness demanded that B and C serve. A model that had not written the start gate judged that demand.

**It cannot be met for every timing.** The cut can precede B's first message. C then cannot exclude this history: C was cut off,
A and B acknowledged a job, as they must, and B was restored from a snapshot. Serving would lose that job. Only a bound on clocks
and message delays could tell the two apart, and safety rests on none. `stale_quorum` alone does not prove this, because
its C has restarted and that of `long10004` has not.

| option | verdict |
| --- | --- |
| Trust a rebooted disk | Lost an accepted job in `stale_quorum`, in 2 of 2 runs. Kept as the mutation `trusted_reboot`. |
| Wait for the rejoin before every fault | Rejected without a trial: it changes the timing of all schedules, and removes the overlaps that found the bug of seed 11. |
| Skip the progress check in an overlap | Rejected without a trial: the step would check no progress. |
| Detect the rejoin by `cluster status` | Rejected without a trial: `voter` can still describe the former member. |
| **Inject as before; if the overlap blocks the rejoin, end the fault, demand the rejoin and repeat the fault** | Chosen. [testing.md](../docs/design/testing.md#rebooted-voters) has the rule. |

The proof covers the time until B's first exchange with a quorum. The harness also concedes the rest of the rejoin, in which
B's former member is removed and its new one is a learner, about 1 s. The limit of 30 s bounds both.

The runs used the binary of `3eab102`, on 12 cores of a machine with load averages of up to 210.

| schedule | result | checks postponed |
| --- | --- | --- |
| `long10004` | 7 of 7 passed | one in 4 runs, none in 3 |
| `reboot_overlap` | 8 of 8 passed | one in each run |
| `tolerated_reboot_overlap` | 7 of 7 passed | none |
| 12 seeds with a progress check directly after a power loss; 9 other schedules | all passed | one, in seed 228 |
| mutation `slow_rejoin` | `timeout` in 2 of 2 | |
| mutation `unanimous_start_gate` | `minority_progress` in 2 of 2 | |

In 105 rejoins without an active fault, the median was 1.7 s from the end of the last fault. The slowest, 17.6 s, was the last of
three voters that rejoined in turn, so the limit, at first for all voters together, now applies to each. The first version also chose
the repeated fault's nodes by role again. It then cut off the rejoined voter itself, which did not show that this voter votes.

Three related stalls are not covered by the proof, because both other nodes answer B. The harness still demands progress in them, so
a seed such as `long10011`, which breaks a link after a power loss, can fail by its timing. Each lasted all 180 s on `3eab102`:

| fault | stalled runs | cause | state |
| --- | --- | --- | --- |
| A's etcd is paused after the removal of B's former member | 3 of 3 | A node restarted its hung member only while it reached a quorum. | fixed in `cc0cd23`; `hung_member_during_rejoin` passed 3 of 3 runs, with progress after 18 to 21 s |
| The link between A and C breaks after that removal | 1 of 1 | The two remaining voters need each other. | open |
| That link breaks before B reboots | 3 of 3 | The start gate waits for A and C to form a quorum. B could copy the longer log instead. | open |

On `378672f`, which has that fix, `long10004` and both overlap schedules passed one more run each.

**A second model checked the replacement, and left it unchanged.** In the original failure B had not yet removed its former member.
All four generators yield the same schedules as before, for 698 seeds each. Every progress check still runs, on the same nodes and with
180 s, and a rejoin is now demanded after the last fault too. One thing is no longer demanded: a rejoin within the fraction of a second
before the next fault. A postponement ends the stall after 8 s, before the product's timers of 20 s, so that model also held it for 50 s
with a pause and each kind of partition. All four runs passed.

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
