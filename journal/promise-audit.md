# Promise audit

A model that wrote none of the code listed the promises, read the fault harness against them, and ran the checks below.
**No check found a wrong result, a lost job or a decreasing `committed_round`.** One availability problem at 400 nodes is
open, and two speed targets are missed.

The commit checked is `9d9dfca`. Commit `6de2107` changes only the default failure timeout of large clusters; part of the
check was repeated on it.

## Runs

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

## Promises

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

## Targets

These are the single runs of [performance.md](../docs/performance.md). The audit did not repeat them.

| target | measured | result |
| --- | --- | --- |
| 2 billion states on 400 machines in 5 minutes | 272 s; 290 s with the coordinator killed and 40 machines cut off | met |
| 1,000 nodes | 300 million states in 386 s | met, if the voters have their own machines |
| a round in 90 ms, or 30 ms with few changes | 112 ms; 27 ms | **missed**; met |
| 50,000 rounds in at most twice the time of a shallow input | 0.6 to 0.8 times | met |
| a lost machine costs at most 15 s | 16 to 17 s on 16 machines | **missed** |
| a result can be downloaded after a full restart | On 400 nodes, 400 downloads started 40 s after the restart did not finish in 60 s. Overload of etcd is suspected. | **open** |

## Weaknesses of the harness

- Its jobs are short: only 85 of 196 recoveries resumed above round 0. Its nodes have one thread each.
- `resumed_round` trusts the product's own report, and `result_fields` takes its digests from `dfamin minimize`.
- `minority_progress` allows 180 s, so it does not check the cost of a fault.
- `deletion_final` does not download after a deletion. A node can serve a deleted job's rows by `job_id` for 10 s more.

## Not covered

- Client histories on more than 15 nodes, and faults with state IDs above 2^31.
- Clock steps, torn sectors, corrupt etcd files, and partitions between a client and a node.
- A real reboot: on the virtual machines, power loss kills the processes and drops unsynced writes. Only the local
  harness changes the boot ID.
- The mutations, the fuzzers and the API's size and connection limits were not run again.
