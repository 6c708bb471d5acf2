# Promise audit

A model that wrote none of the product's code listed the promises, read the code and the fault harness against them, and
ran the checks below. **The [final audit](#final-audit), of `1d1e181`, found no wrong result and no lost job. One of its 204
schedules failed, by a stall that the product still has.** The [second](#second-audit) had found data loss from a damaged
etcd database and a valid input that failed; both are fixed. "Script" is a one-off test that is not in the repository.

## Final audit

Every run used the binary of `1d1e181`. Most local runs shared a 32-core machine with the test suite, at load averages of up
to 162.

### Runs

| run | extent | result |
| --- | --- | --- |
| the 10 named schedules; 10001-10110; burst10001-10032; long10001-10032; relay10001-10016 | 1,106 faults, 2,546 jobs, 463 recoveries, 8,518 downloads | 199 passed; **long10004 failed** |
| relay10101-10104, changed to 66 nodes and to a depth of 300 for `layered` | 23 faults, 56 jobs, 8 recoveries, 175 downloads | passed |
| 18 virtual machines of 2 cores in three zones, and a client machine | two histories, 855 s, 17 faults, 147 jobs, 14 recoveries, 460 downloads | no violation of `record`'s rules |
| the same cluster, `ids` with 51 million states: without faults, then with a power loss of the coordinator and later of all | 31 s and 48 s after `submit`; resumed from rounds 14 and 504 | the known size, equal digests and 18 equal parts |
| script: irregular automata against a reference minimizer | 292 through `minimize`; 237 on 5 nodes, with 33 recoveries | equal bytes and numbering |
| script: six automata from public rule sets | `minimize` with 1 and 6 threads; 3 workers | equal to the reference |

On the virtual machines, three clients kept the queue filled, so the time to a new job's download includes up to three earlier
jobs. The machine that was destroyed in the first history rejoined with an empty disk before the second.

| fault | seconds it lasted | seconds from its start until a new job was downloaded |
| --- | --- | --- |
| power loss of the coordinator; of a non-voter; of a zone | 30; 25; 44 | 27; 21; 20 |
| a zone cut off: both ways; outgoing; incoming | 45 each | 29; 20; 22 |
| a paused zone, twice | 45; 80 | 17; 25 |
| a zone's disks limited to 10 operations a second | 45 | 40 |
| a voter destroyed | | 13 |
| the clocks of two zones stepped by +5 and -5 minutes | to the end | 39 |
| no majority: all zones separated; the client confined to one zone; power loss of two zones | 25; 22; 10 | 68; 32; 25 |
| power loss of all, three times | 5; 2; 2 | 92, which includes the separation of all zones; 29; 15 |

`check --progress` passed for the ten faults of the first five rows. It failed for the 23 s between the clock steps and the next
fault: three deep jobs were ahead in the queue, and they ran without a recovery in that interval.

### Promises

| promise | evidence | result |
| --- | --- | --- |
| A complete job is exactly minimal, verified and fully written | `download_bytes`; the reference minimizer; parts and state maps of 36 million states after a kill during verification | holds |
| An accepted job is never lost | `job_retained`, `completion` | holds |
| A job resumes from its committed round | `committed_round`, `resumed_round`; 239 of 471 local recoveries resumed above round 0. The fence refused a stale commit in 28 schedules, and 3 times on the virtual machines. | holds |
| Numbering and output are equal on any machines | `result_fields`; the scripts at different thread and node counts | holds |
| No partial or wrong result without a majority | 5,512 downloads of jobs without a result were refused. On the virtual machines, all 274 listings of jobs without a reachable majority failed. | holds |
| Final states and deletions are final; faults fail no job | `end_final`, `deletion_final`, `no_failure`. Script: 226 submits, 110 deletions and 534 downloads raced under one name. | holds |
| Progress without a minority or a zone | 306 of 307 local windows, median 9 s, at most 85 s; the table above | holds, **except** [after a reboot](#findings) |
| Durability after power loss, and empty, old or damaged disks | the schedules; four power losses of the whole cluster. Script: three bit flips in a voter's etcd database. | holds |
| A stalled job gives its reason | No history had the state `stalled`. `test_recovery.py` passed. | holds for lack of memory or of a quorum |
| A job that cannot fit is refused; ended jobs free their space; a loss beyond the tolerance is reported | `test_recovery.py` | holds |
| Commits lag by at most 2 s | Script: at most 0.8 s between 17 consecutive commits on 5 nodes | holds at that size |
| Nothing is read or changed without credentials | Script: 336 requests to all 14 routes got 401. The peer and etcd ports refuse plaintext, no certificate and another CA's, and accept the cluster's. Credential files are private. `test_http_api.py` passed. | holds |
| `cluster recover` restores service | Script: 12 nodes, 5 of 9 voters destroyed | holds |
| 400 uploaders, and tens of queued jobs | Script: 400 at once with a node killed; 41 queued jobs across a kill of all nodes | holds |

### Targets

The audit did not repeat these measurements. The figures, single runs, are in [performance.md](../docs/performance.md).

| target | according to that page |
| --- | --- |
| 2 billion states on 400 machines in 5 minutes, also with 10% of them cut off | [met](../docs/performance.md#clusters) |
| 1,000 nodes | [met](../docs/performance.md#clusters), on 100 machines |
| 4.29 billion states | **not shown**; the [largest run](../docs/performance.md#clusters) has about half as many |
| a round on 400 machines in 90 ms, or 30 ms with few changes | [met](../docs/performance.md#deep-automata), but **missed** directly after the large job |
| 50,000 rounds in at most twice the time of a shallow input | [met](../docs/performance.md#deep-automata) |
| a lost machine costs at most 15 s | [met](../docs/performance.md#clusters) |

### Findings

- **A reboot that overlaps a second fault can stall a majority.** In long10004, one of three nodes lost power, and another was cut
  off 0.7 s after the first had restarted. The rebooted voter cannot prove that its disk is current, so two running machines with
  intact disks had no quorum for the 180 s of the partition. Service resumed 2 s after it. A script reproduced this with 1 rebooted
  and 1 cut off of 3, and with 1 and 2 of 5; not with 2 and 1 of 5, nor after `kill -9` without a reboot. It is the intended cost
  of the voters' start gate, and [guarantees.md](../docs/guarantees.md#availability) now states it. The harness's demand was
  later [replaced](fault-testing.md#a-reboot-that-overlaps-a-second-fault).
- **Voters of a paused zone are replaced 20 s late.** In both pauses, the first learner was not promoted, probably because etcd
  queries the paused members at its start. The cluster served jobs with six voters. In the longer pause the coordinator chose
  other nodes after 20 s, and had nine voters 55 s after the pause began.
- **etcd can panic** with `failed to find local ID in cluster members`, three times on the virtual machines. In the first case,
  a paused member woke after its removal. The node logs the exit and continues.
- **The harness missed the mutation without fencing**, in its one run: all three pauses came during the rounds, but no stale commit
  became visible. The unchanged binary's `stale_committer` run logged no `commit_fenced` either, so that schedule does not reliably
  reach the fence. The other three mutations were caught. The mutation now uses [another schedule](#reaching-the-fence).
- The three slowest passed windows, 77 to 85 s, each included a job of 3,001 rounds at about 10 ms a round on the overloaded machine. In
  two, a node with a blocked port was also excluded twice, because the next job's `--workers` took it back.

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

### Not covered

- Client histories on more than 66 nodes, so not the rules that start at 128 nodes, nor a random 10% of 400; faults with state
  IDs above 2^31.
- Torn sectors, and an etcd database that is damaged while its member runs.
- A real reboot during a job: on the virtual machines, power loss kills the processes and drops unsynced writes. Only the
  local harness changes the boot ID.
- The fuzzers and the package were not run again. The [weaknesses of the harness](#weaknesses-of-the-harness) remain.

## First audit

The commit checked is `9d9dfca`. Commit `6de2107` changes only the default failure timeout of large clusters; part of the
check was repeated on it. It left two speed targets missed (112 ms a round; 16 to 17 s for a lost machine), and downloads
after a restart of 400 nodes stalled, which the [relay](control-plane.md) later fixed.

### Runs

| run | commit | extent | result |
| --- | --- | --- | --- |
| seeds 7001-7040, 7101-7110; bursts 7001-7008, 7101-7102 | `8885394` | 60 schedules | passed |
| the 7 named schedules; seeds 8001-8060; bursts 8001-8012 | `9d9dfca` | 384 faults, 1,079 jobs, 169 recoveries, 1,815 downloads | passed |
| seeds 8101-8112, with 2 threads a node and 400,000 to 1,000,000 states | `9d9dfca` | 44 faults, 100 jobs, 27 recoveries | passed |
| 15 virtual machines in three zones, and a client machine | `9d9dfca` | 370 s, 8 faults, 83 jobs, 5 recoveries, 139 downloads | passed |
| `ids`, 2.25 billion states, 4 symbols, on 42 machines of 8 cores | `9d9dfca` | one run, without faults | complete in 252 s |
| the named schedules; seeds 8201-8240; samples, credentials, refusal | `6de2107` | 47 schedules | passed |

On the 15 machines the faults were, in order: power loss of one, a zone cut off, power loss of all, all zones cut off from
each other, a one-way cut of a zone, a paused zone, a disk limited to 10 operations a second, and a destroyed machine. In
the 45 s of each zone fault, of the slow disk and after the destruction, a new job was submitted and downloaded.

### Promises

| promise | evidence | result |
| --- | --- | --- |
| A complete job is exactly minimal, and fully written | Every download equals the oracle's bytes. Script: six automata from public rule sets equal a reference minimizer's bytes, through `minimize` and on 1, 3 and 7 nodes. | holds |
| An accepted job is never lost | `job_retained`, `completion`; retained results are downloaded again after the faults | holds |
| A job resumes from its committed round | `committed_round`, `resumed_round`. Script: in 81 restarts, the round that the engine logged was at least every commit that a client had seen. | holds |
| Numbering is equal on any machines | `result_fields`; equal `numbering_digest` and state map in the four runs of each sample, and equal digests under kills and pauses | holds |
| No partial or wrong result without a majority | Observers ask single nodes across partitions; 1,677 early downloads were refused. Script: a killed download leaves a whole file or none. | holds |
| Final states and deletions are final; faults fail no job | `end_final`, `deletion_final`, `no_failure`. Script: none of 111 jobs ran after its `cancel`. | holds |
| Progress without a minority or a zone | 108 local windows, median 7 s. The slowest took 62 s, with 10% packet loss at one node. | holds on up to 15 nodes |
| Durability after power loss, and empty, old or damaged disks | the schedules; power loss of all 15 machines | holds |
| A stalled job gives its reason | No history had the state `stalled`, so `stall_reason` checked nothing. The test of lack of memory in `test_recovery.py` passed. | holds for that cause |
| Commits lag by at most 2 s | Script: at most 0.7 s in 50,000 rounds on 5 nodes | holds at that size |
| Nothing is read or changed without credentials | Script: 420 requests to all routes got 401. The peer and etcd ports refuse plaintext, no certificate and another CA's. Credential files are private. | holds |
| A job that cannot fit is refused | Script: memory, and disk. Admission counted the disk reserve as free. | fixed in `d11e15a` |
| Ended jobs free their space | Script: within 1 s, also on a node that was down during `delete` | holds |
| A loss beyond the tolerance is an error | Script: `download` fails and leaves no file. `cluster status` showed only `fully_redundant: true`. | holds; `1f4fd5b` shows the loss |
| `cluster recover` restores service | Script: the documented steps after 3 of 5 nodes were destroyed; the earlier result was intact. | holds |
| 400 uploaders, and tens of queued jobs | Script: 400 at once with a node killed; 41 queued jobs across a kill of all nodes | holds |
| 4.29 billion states | The large run had its known 2,184,464,250 states, so input, block and output IDs exceeded 2^31. All 42 parts were downloaded. At 4,294,967,294 states only validation, upload and refusal ran. | shown to 2.25 billion |

A `random` job of 2.25 billion states also reached its known block count. Its verification had not ended when the machine
budget did, so it is not a verified result.

## Second audit

It checked `c5c2fe0` to `af1feb2` on one 32-core machine, at load averages of up to 118. It repeated none of the runs on
real machines, and none of the scripts for credentials, admission, commit lag and 400 uploaders.

### Defects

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

Also earlier, the Debian package's unit was run under systemd 252 through a job, `kill -9`, stop, upgrade, reboot, remove
and purge.

### Schedules

| commit | schedules | result |
| --- | --- | --- |
| `c5c2fe0` | 9001-9080; burst9001-9016; long9001-9008; relay9001-9004 | 106 passed. 9017 failed as above, and burst9004 by a [defect of the harness](fault-testing.md#wrong-guesses). |
| `c61da7d` | long9009-9030; relay9005-9016 | 34 passed |
| `ae06327` | 9081-9120; burst9017-9030 | 54 passed |
| `cf70666` | 9121-9150; burst9031-9040; long9031-9036; relay9017-9022; the two that had failed | 54 passed |
| `808b500` | the 10 named schedules; 9151-9162; burst9041-9044; long9037-9044; relay9023-9024 | 36 passed |
| `af1feb2` | 9163-9168; burst9045-9046; long9045-9046; `minority_partition`; the three slowest | 14 passed |

These 300 runs had 1,678 faults, 4,555 jobs, 684 recoveries and 14,274 checked downloads. A new job completed in a median
of 7 s in the 387 windows with a faulty minority. Three mutations were caught at once, and the one without fencing only after its
schedule got a deeper job.

### Scripts

| check | extent | result |
| --- | --- | --- |
| Chains, grids, bands and combs against a reference minimizer: 1 to 400,000 states, 1 to 300 symbols, unreachable states, all jump modes | after `4b31b54`: 2,051 automata through `minimize` at two thread counts; 405 on nodes with 1 to 4 threads, with 43 recoveries from kills | equal bytes and numbering |
| Concurrent submit, cancel, delete and part download under one name, on 12 nodes that were paused in turn | 561 completed submits, 162 deletions, 1,238 downloads | no client got another input's result; all space was freed |
| A result index of several segments | 36 million states; a kill during verification, a full restart, then a node down | 8 ranges and state maps equal those of `minimize` |
| Six automata from public rule sets | 3 nodes | equal to the reference |
| `cluster recover` from a voter that lags behind the non-voters | 12 nodes, 5 of 9 voters destroyed | the earlier result is intact, and new jobs complete |
| One voter with a damaged write-ahead log, a truncated database or a truncated `state.json` | 3 nodes | no effect on clients |
| The README's commands and the examples; reformatted CSV, TSV, AT&T, symbol and hosts files | 204 files | no crash or misreading |

### Weaknesses of the harness

- Its jobs are short: 334 of 684 recoveries resumed above round 0.
- Its inputs come from the product's generators, which missed the defect with unreachable states.
- `resumed_round` trusts the product's own report, and `result_fields` takes its digests from `dfamin minimize`.
- `minority_progress` allows 180 s, so it does not check the cost of a fault. Read the slowest windows.
- Its clients never reuse a job name.

## An open failure on 2 cores

With `tests/faults` pinned to 2 cores, two schedules at a time and other work on the machine, `paused_relays` failed `minority_progress`
and `completion`. No result was wrong. Its 15 nodes and 9 etcd members logged 94 expired leases, and the coordinator kept replacing
voters after the fault had ended. We suspect that the replacements prolong the overload. The schedule passes on 32 cores. That run
was stopped after 60 of its 63 tests; the unit and integration tests passed on 2 cores.
