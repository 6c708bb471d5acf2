# Promise audit of release 0.1.0

A model that wrote none of the product's code listed the promises, read the code and the fault harness against them, and
ran the checks below. **The audit of `e109bf5` found no wrong result and no lost job, and all 304 schedules passed. One promise of
availability is [still missed](#findings): three nodes can stall after a reboot and a broken link.** [Earlier audits](#earlier-audits) had found
data loss from a damaged etcd database and a valid input that failed; both are fixed. "Script" is a one-off test that is not in the repository.

## Runs

Every run used the binary of `e109bf5`. Most local runs shared a 32-core machine with the test suite, at load averages that reached 156.

| run | extent | result |
| --- | --- | --- |
| the 15 named schedules; long10004, long10011; 11001-11160; burst11001-11047; long11001-11060; relay11001-11016 | 1,684 faults, 3,941 jobs, 694 recoveries, 13,183 downloads | 300 passed |
| relay11101-11104, changed to 66 nodes and to a depth of 300 for `layered` | 21 faults, 59 jobs, 11 recoveries, 187 downloads | 4 passed |
| `paused_relays` and `coordinator_without_relay` again, together on 2 cores | one run | passed, but in 160 of the allowed 180 s; [overload.md](../overload.md) has the earlier failure |
| the 8 mutations | one run each | all caught |
| 15 virtual machines of 2 cores in three zones, and a client machine | two histories, 685 s, 12 faults, 107 jobs, 7 recoveries, 349 downloads | no violation of `record`'s rules; **one of 9 progress checks failed** |
| script: irregular automata against a reference minimizer | 560 through `minimize`; 161 on 5 nodes, with 22 recoveries | equal bytes and numbering |
| script: six automata from public rule sets | 3 workers | equal to the reference |

On the virtual machines, three clients kept the queue filled, so the time to a new job's download includes up to three earlier
jobs. The last two columns are seconds from the start of the fault. The last two rows have no progress check.

| fault | seconds it lasted | until a new job was downloaded | until etcd had nine voters again |
| --- | --- | --- | --- |
| power loss of the coordinator; of a zone | 30; 45 | 15; 19 | 26; 34 |
| a zone cut off: both ways; outgoing | 45 each | 28; 22 | 30; 32 |
| a paused zone | 55 | 27 | 29, against 55 on `1d1e181` |
| a voter destroyed | | 41, with no job interrupted | 26 |
| a zone's disks limited to 10 operations a second | 50 | 21 | none lost |
| all disks limited to 40 operations a second | 70 | 67 | see the next row |
| a zone paused during the last 45 s of that | 50 | **50** | eight after 49 |
| no majority: all zones separated; power loss of two zones | 25; 12 | 54; no later job | none lost |
| power loss of all | 3 | 16 | none lost |

## Promises

| promise | evidence | result |
| --- | --- | --- |
| A complete job is exactly minimal, verified and fully written | `download_bytes`; the reference minimizer; parts and state maps of 36 million states after a kill during verification | holds |
| An accepted job is never lost | `job_retained`, `completion` | holds |
| A job resumes from its committed round | `committed_round`, `resumed_round`; 360 of 694 local recoveries resumed above round 0. The fence refused a stale commit in 28 schedules, and once on the virtual machines. | holds |
| Numbering and output are equal on any machines | `result_fields`; the scripts at different thread and node counts | holds |
| No partial or wrong result without a majority | 6,774 downloads of jobs without a result were refused. With the virtual machines' zones separated, all 136 listings of jobs failed. | holds |
| Final states and deletions are final; faults fail no job | `end_final`, `deletion_final`, `no_failure`. Script: 200 submits, 118 deletions and 455 downloads raced under one name. | holds |
| Progress without a minority or a zone | all 364 windows of the 300 schedules, median 9 s, at most 69 s; the table above | holds, **except** [after a reboot](#findings) |
| Durability after power loss, and empty, old or damaged disks | the schedules; the power loss of all machines. Script: seven kinds of damage to a voter's etcd database, log or state file. | holds |
| A stalled job gives its reason, and resumes by itself | `stalled_job`; the mutation `no_stall_reason`; `test_recovery.py` | holds for lack of memory or of a quorum |
| A job that cannot fit is refused; ended jobs free their space; a loss beyond the tolerance is reported | `test_recovery.py`. Script: refused with all disks full, and accepted by a node whose own disk alone is full. | holds |
| Lost voters are replaced, and a hung member is restarted | the table above; `hung_member_during_rejoin`. No schedule without a paused etcd restarted a member as hung. | holds |
| Commits lag by at most 2 s | Script: at most 1.9 s between 25 consecutive commits on 5 nodes, beside other tests | holds at that size |
| Nothing is read or changed without credentials | Script: 336 requests to all 14 routes got 401. The peer and etcd ports refuse plaintext, no certificate and another CA's, and accept the cluster's. Credential files are private. `test_http_api.py` passed. | holds |
| `cluster recover` restores service | Script: 12 nodes, 5 of 9 voters destroyed; a former voter that returns later logs the lost writes | holds |
| etcd needs no maintenance | Script: 11 idle minutes after a deletion, then a job, also after a full restart and after the replacement of each member | holds |
| 400 uploaders, and tens of queued jobs | Script: 400 at once with a node killed; 41 queued jobs across a kill of all nodes | holds |

## Targets

The audit did not repeat these measurements, which precede the changes of [overload.md](../overload.md). The figures, single runs, are in
[scaling.md](../scaling.md#results-of-release-010).

| target | according to that page |
| --- | --- |
| 2 billion states on 400 machines in 5 minutes, also with 10% of them cut off | [met](../scaling.md#results-of-release-010) |
| 1,000 nodes | [met](../scaling.md#results-of-release-010), on 100 machines |
| 4.29 billion states | **not shown**; the [largest run](../scaling.md#results-of-release-010) has about half as many |
| a round on 400 machines in 90 ms, or 30 ms with few changes | [met](../scaling.md#results-of-release-010), but **missed** directly after the large job |
| 50,000 rounds in at most twice the time of a shallow input | [met](../scaling.md#results-of-release-010) |
| a lost machine costs at most 15 s | [met](../scaling.md#results-of-release-010) |

## Findings

- **A reboot and a broken link stall three nodes.** One node loses power and misses writes, the link between the other two breaks, and
  the node returns. A script found no quorum for the 40 s of the break in 3 of 3 runs, and service 0.6 to 1.4 s after it. There was no such stall after
  `kill -9`, nor when the node lost power for 1 s just after the break; one run each. No job or result is at risk, and
  [guarantees.md](../../docs/reference/guarantees.md#availability) states the limit. But all machines run and the rebooted one reaches both others, so safety
  does not force this stall, [unlike that of a reboot and a partition](../fault-testing.md#a-reboot-that-overlaps-a-second-fault). The harness
  still demands progress here, so long10011 can fail by its timing.
- **Slow disks and a paused zone together failed a progress check of 45 s.** Two earlier jobs completed in that window. A
  running voter also lost its lease with the paused nodes, registered again 1.5 s later, and was left out of one epoch. Its cause was not found.
- **A request for a job that is being deleted can take 20 s.** Three submits in the race under one name took 20 to 23 s. In further runs, a download
  waited for the storage timeout on deleted segments, on `1d1e181` too. The submits probably did the same; this was not confirmed.
- **etcd can panic** with `failed to find local ID in cluster members` when its member is removed, three times on the virtual machines. The node
  continues.
- Only `reboot_overlap` postponed a progress check. long10004 did not reach its overlap in this run.

The review of the changes since `3eab102` found these before the runs:

| defect | found by | fix |
| --- | --- | --- |
| After `cluster recover`, a former voter that was ahead of the survivor waited without logging `etcd has lost writes`. The load reports had hidden this by raising the revision. | script: still waiting after 100 s | `f067170`; it logs after 6 s |
| Slow writes extended the timeout of a lease renewal to the length of the lease. | reading | `e109bf5` |
| Overloaded members could all be restarted as hung. | reading | `e109bf5` |
| A node with a full disk refused a job for good if its peers answered late. | reading | `8a40f1b` |
| The time to join does not grow without a spare node, and two failing spares reset each other's timers. | reading | [left](../overload.md#voter-replacement) |

## Not covered

- Client histories on more than 66 nodes, so not the rules that start at 128 nodes, nor a random 10% of 400; faults with state
  IDs above 2^31. On the virtual machines, no job had over a million states.
- Torn sectors, an etcd database that is damaged while its member runs, and a job that stalls by a recurring error.
- A real reboot during a job: on the virtual machines, power loss kills the processes and drops unsynced writes. Only the
  local harness changes the boot ID.
- Clock steps, the fuzzers and the package were not run again.

### Weaknesses of the harness

- Its jobs are short: about half of the recoveries resume from round 0.
- Its inputs come from the product's generators, which missed the defect with unreachable states.
- `resumed_round` trusts the product's own report, and `result_fields` takes its digests from `dfamin minimize`.
- `minority_progress` allows 180 s, so it does not check the cost of a fault. Read the slowest windows.
- Its clients never reuse a job name.

## Earlier audits

| commits | local schedules | virtual machines |
| --- | --- | --- |
| `8885394` to `6de2107` | 198 passed | 15 machines, 8 faults and 83 jobs passed. `ids` with 2.25 billion states had its known size on 42 machines; a `random` job of that size was not verified in time. |
| `c5c2fe0` to `af1feb2` | 298 of 300 passed. 9017 is below; burst9004 was a [defect of the harness](../fault-testing.md#wrong-guesses). | none |
| `1d1e181` | 203 of 204 passed; long10004 is below. | 18 machines, 17 faults and 147 jobs broke none of `record`'s rules. A progress check of 23 s after clock steps of 5 minutes failed behind three deep jobs. 51 million states had equal digests after two power losses. |

Their seeds were 7001 to 10110. The Debian package's unit was run under systemd 252 through a job, `kill -9`, stop, upgrade, reboot, remove and purge.

### Defects of the first audit

- Admission counted the disk reserve as free (`d11e15a`).
- After a loss beyond the tolerance, `cluster status` showed only `fully_redundant: true` (`1f4fd5b`).
- Downloads after a restart of 400 nodes stalled, which the [relay](../control-plane.md) fixed.

### Defects of the second audit

| defect | found by | cause | fix, and its check |
| --- | --- | --- | --- |
| One flipped bit in one voter's etcd database made all nodes delete a complete result. Another made a part download succeed with wrong bytes. | script | etcd's database has no checksums, and garbage collection trusted one member. | `e382b6e`; the member is replaced and the result is intact |
| With 365 jobs of 400 parts, each idle etcd member used 130 to 190% of a core, instead of 4%. | review of that fix | Its comparison read all keys in one call, and was repeated 3 s after each timeout. | `808b500`; 4 to 6% |
| A flipped bit in a progress key showed `committed_round` 0 for a complete job. | review of that second fix | The comparison no longer included the key. | `af1feb2`; the member is replaced |
| An input with half its states unreachable failed verification in both attempts. | differential test | Unreachable states broke the order of the member index, so a split was missed. No generator family showed it in the fault schedules. | `4b31b54`, made independently minutes earlier |
| With 10% packet loss at one of two workers, 3,001 rounds took 160 s. | seed 9017 | Both workers measured the same round trip. | `13744f4`; the worker was excluded in 4 of 4 runs |
| A coordinator that reached etcd but few peers delayed a new job by 85 to 110 s. | the slowest progress windows of passed schedules | A probe that the transport failed did not count towards resignation. | `acdef6c`; at most 53 s in the same three schedules |

Of those 53 s, about 14 pass until the coordinator resigns. Its successor does not know why, gives it work, and needs 12 s
more to exclude it.

An earlier review of the relay had found five defects:

- Concurrent submits of different inputs under one name gave one client the other's result in 11 of 150 tries (`d381d06`).
- Three stalls: obsolete seeds, a coordinator without a relay, and transfers on a cut-off node (`135ad10`).
- `fully_redundant` was true for about 15 s although a non-voter lacked fragments, because its mirror had skipped the
  snapshots in which it was down (`bbba31a`). `test_redundancy.py` failed in 3 of 3 runs before the fix, and in none of 3 after.

### Defects of the third audit

- In long10004, one of three nodes lost power, and another was cut off 0.7 s after the first had restarted. The rebooted voter cannot prove that
  its disk is current, so there was no quorum for the 180 s of the partition. A script reproduced this with 1 rebooted and 2 cut off of 5;
  not with 2 and 1, nor without a reboot. The harness's demand was [replaced](../fault-testing.md#a-reboot-that-overlaps-a-second-fault).
- The voters of a paused zone were replaced 20 s late, and `paused_relays` failed on 2 cores. [overload.md](../overload.md) has the causes and fixes.
- A node with a blocked port was excluded twice, because the next job's `--workers` took it back.
- No history had the state `stalled`, so `stall_reason` checked nothing until the schedule `stalled_job` was added.
- The harness missed the mutation without fencing, because `stale_committer` does not reliably reach the fence.

### Reaching the fence

A woken committer races with its node's mirror, and writes a pending checkpoint to storage first, where it is aborted. The schedule
`delayed_commit` does not depend on the woken node. It drops the node's large requests to etcd for 1.5 s, which leaves a commit in
the TCP send queue, and then pauses the node. After the successor has taken over, it lets the packets pass, and wakes the node only
when the send queue is empty.

| version | mutant caught | unchanged binary passed | seconds a run, 10 or more in parallel |
| --- | --- | --- | --- |
| 2 delays, each until a new job completes; large TLS handshake packets dropped too | 6 of 8 | 4 of 4 | 169 to 285 |
| **3 delays of 15 s; handshakes pass (chosen)** | 8 of 8, all at the first delay | 2 of 2, on 2 cores each | 144 to 169 |
| 2 delays of 15 s; handshakes pass | 7 of 8 | 2 of 2, on 2 cores each | 114 to 137 |

In the first version, a commit that needed a new connection probably stalled in the handshake; this was not confirmed. The miss of
the last version is unexplained, so a miss remains possible with three delays.
