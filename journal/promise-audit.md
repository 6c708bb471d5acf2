# Promise audit

A model that wrote none of the product's code listed the promises, read the code and the fault harness against them, and
ran the checks below. **The first audit found no wrong result or lost job. The [second](#second-audit), after the relay and
the faster engine, found data loss from a damaged etcd database and a valid input that failed.** Both are fixed.

## First audit

The commit checked is `9d9dfca`. Commit `6de2107` changes only the default failure timeout of large clusters; part of the
check was repeated on it. It left one availability problem at 400 nodes open, and two speed targets missed.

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

"Script" is a one-off test that is not in the repository.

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

### Targets

These are the single runs of [performance.md](../docs/performance.md). The audit did not repeat them.

| target | measured | result |
| --- | --- | --- |
| 2 billion states on 400 machines in 5 minutes | 272 s; 290 s with the coordinator killed and 40 machines cut off | met |
| 1,000 nodes | 300 million states in 386 s | met, if the voters have their own machines |
| a round in 90 ms, or 30 ms with few changes | 112 ms; 27 ms | **missed**; met |
| 50,000 rounds in at most twice the time of a shallow input | 0.6 to 0.8 times | met |
| a lost machine costs at most 15 s | 16 to 17 s on 16 machines | **missed** |
| a result can be downloaded after a full restart | On 400 nodes, 400 downloads started 40 s after the restart did not finish in 60 s. Overload of etcd is suspected. | **open** |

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

### Not covered

- Client histories on more than 24 nodes, so neither several stripes of 31 nor the rules that start at 64 nodes; faults with
  state IDs above 2^31.
- Clock steps, torn sectors, and an etcd database that is damaged while its member runs.
- A real reboot during a job: on the virtual machines, power loss kills the processes and drops unsynced writes. Only the
  local harness changes the boot ID.
- The fuzzers and the API's size and connection limits were not run again.
