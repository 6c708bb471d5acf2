# Promise audit of `beaa0af`

A model that wrote none of the product's code listed the promises, extended the [fault harness](../../docs/design/testing.md#fault-harness), and
checked each promise. A first pass ran while the code was changing. The final pass began on `ee823c7`. After three more small fixes, it repeated a part of its
local runs, and ran on real machines, with **the final code, `beaa0af`. No pass found a wrong result or a lost job.**
"Script" is a test that is not in the repository. The audits of [0.2.0](promise-audit-0.2.0.md) and [0.1.0](promise-audit-0.1.0.md) have their own files, and so has the [next one](promise-audit.md).

## Final pass

### On one machine

The runs shared 32 cores with CI, at load averages of up to 87. On `ee823c7`:

| run | extent | result |
| --- | --- | --- |
| campaigns | 39 schedules: 7 `spill`, 4 each of `steal`, `frequent` and `upgrade`, 3 `hash`, 3 random ones, 2 each of `batch`, `renumber` and `memory`, one each of `unequal`, `phase`, `burst` and `adjacent`, and 4 named ones | 38 passed; **`unequal31000` failed**, because [its input no longer fits](#defects-of-the-harness) |
| script: `unequal31000` and `unequal31001` with 3.9 instead of 4 million states | 2 schedules | passed |
| script: `ids --states 8400000 --symbols 16 --reduction 4`, in its own and in hashed numbering, on three nodes of 340 to 640 MiB | 4 schedules | 3 passed; admission rightly refused the input of the fourth (916 MB for 894) |
| script: the differential test | 85 runs; 11 had 2^23 states or more, 6 were renumbered, 8 spilled their index | no difference, and no node above its limit |
| the mutants `wrong_merge`, `no_verification` and `unrestored_history` | 3 schedules | all caught |

The 43 schedules that passed have 248 faults, 528 jobs, 361 recoveries and 1,828 downloads. According to the traces, 10 epochs ended in a round batch, 24 in a jump, 11 in hash
rounds, 5 while the index was written to disk, and 20 in the shuffle, translation, restoration or check of the renumbering. 35 faults followed a steal, and 18 recoveries a damaged
scratch file. Seven faults missed their trigger. In one scripted schedule, the jobs were renumbered, spilled their index, and ran hash rounds and batches; it
damaged the index in the hash rounds, and ended two epochs inside a batch.

On `beaa0af`, 26 differential runs and 13 schedules all passed, with 79 faults, 150 jobs and 523 downloads. They were both upgrades, that scripted schedule,
`repair_under_load`, and one each of `unequal`, `frequent`, `spill`, `hash`, `phase`, `steal`, `renumber`, `adjacent` and `burst`.

### On real machines

Scripts ran `beaa0af` on 12 virtual machines of 2 cores, without zones. The harness's clients ran on a further machine.

| run | faults | result |
| --- | --- | --- |
| upgrade from 0.2.0 | All nodes were killed while one job was complete, one uploading and one running. | All three gave the expected bytes. |
| nodes of 150 to 800 MiB; 18 jobs, 68 downloads | An adjacent third lost power for 50 s, and returned with empty disks. Eight kills followed: in a batch, in a jump, in four steps of the renumbering, and after two steals. Then the second third was cut off for 50 s, the last was paused, and all lost power. | **One of two `minority_progress` checks failed.** No other rule was violated. |
| nodes of 168 MiB; 9 jobs, 26 downloads | Ten kills, triggered by hash rounds, batches and spilled indexes, and one damage to scratch files. This run was added because four triggers of the previous one never fired. | No violation. It had no progress check. |

The failed check demands that a job is submitted and downloaded within the 50 s without the first third. The history shows a queue, not a stall: the interrupted job had resumed 0.4 s after
the power loss ended. Three older jobs completed after 12, 28 and 58 s, and two new ones were accepted and waited behind them. So the script's 50 s were too short for its own load; the harness allows 180 s.
The check was neither changed nor repeated. The same check passed during the partition.

No sampled peak exceeded a node's limit. Each run ended before the cluster reported full redundancy again, which it did at the next query, at most 15 s later.

## First pass

All shared a 32-core machine, at load averages of 27 to 200.

| run | commits | extent | result |
| --- | --- | --- | --- |
| campaigns of the new schedules, and of upgrades | `89f226e` to `e11f150` | 32 schedules, 151 faults | 30 passed; finding 2, and one [stale expected value](#defects-of-the-harness) |
| `pytest tests/faults` | `69d695e` | 27 schedules | no violation; one missed its triggers |
| the same | `ce38829` | 27 schedules | 25 passed; finding 4, and one missed its damage |
| script: the differential test | `c97ca86` to `ce38829` | 269 runs; at least 21 had 2^23 states or more, 16 were renumbered, 14 spilled their index | no difference; 8 runs of 4 inputs showed finding 1 |
| script: an upgrade of 12 unequal nodes, the loss of an adjacent third with its disks, and 5 kills in chosen steps | `7efe3ae` | 14 jobs | no violation |

The campaigns have 296 jobs, 221 recoveries and 961 downloads. According to the traces, 7 epochs ended in a round batch, 12 in a jump, 26 in the renumbering or
its checks, and 2 in hash rounds. 18 faults followed a steal, and 15 recoveries a damaged scratch file. One campaign of four schedules and three differential runs are not counted, because
the host's disk filled up during them.

The differential script draws inputs from all families of the three generators and from the public rule sets. It varies the numbering and the symbol
count (1 to 257), takes sizes on both sides of 2^23 states, and may add unreachable states, copies or random edges. Each input runs in `minimize` at two thread
counts, and on 2 to 6 nodes with the least memory that `dfamin estimate` allows, or 128 MiB; two clusters in five get a further node of a third of that.
The bytes of result and state map must equal those of a sequential Hopcroft minimizer, all runs must agree on `numbering_digest` and `round`, and
`attempt` must be 1.

## Promises

The evidence is from the final pass, unless it says otherwise.

| promise | evidence | result |
| --- | --- | --- |
| A complete job is exactly minimal, verified and fully written | `download_bytes`, `early_download`; the differential script | holds |
| A check against wrong merges is exact, or has a proved bound below 2^-64 | First pass: review of the proofs in [verification.md](../../docs/design/verification.md#distant-members) and [numbering.md](../../docs/reference/numbering.md), and of `multiset_hash.cpp` and `equivalence.cpp` | no gap found |
| An accepted job is never lost | `job_retained`, `completion` | holds |
| A job resumes from its committed round, also inside round batches, stolen tasks, the renumbering and spilled indexes | `committed_round`, `resumed_round` | holds |
| Numbering and output are equal on any machines, with any memory | `result_fields`; the differential script | holds |
| No partial or wrong result without a majority | the same rules, under faults of most or all nodes | holds |
| Final states and deletions are final; faults fail no job, and start no second attempt | `end_final`, `deletion_final`, `no_failure` | holds |
| A name never returns the result of another input | `input_identity` | holds |
| An accepted job completes on a healthy cluster, also of unequal nodes | `completion`, also in `unequal` and on real machines; the differential script | holds; findings 1 and 4 are fixed |
| Kills that come faster than a step ends neither pause a job nor keep it from completing | 4 `frequent` schedules, with 15 to 38 recoveries each, and no job seen `stalled` | holds |
| A damaged scratch file or a full disk fails no job | the `spill` schedules; `damaged_scratch` | holds |
| A node stays within its memory | `memory_limit`; the peaks in the differential script | holds; finding 2 is fixed |
| A stalled job gives its reason, and resumes by itself | `stall_reason`. Script: without a fault, some job always reached a new round or step within 13 s. | holds, but the reason can be obsolete (findings 3 and 5) |
| Progress without a minority, the voters of a zone, or an adjacent third | `minority_progress`: 31 local checks, including those of `adjacent31001`, and 2 on real machines. First pass: the schedules of CI | holds locally, except [after a reboot](promise-audit-0.1.0.md#findings), as before. On real machines jobs progressed, but [one check failed](#on-real-machines). |
| Durability after power loss, and empty or old disks; no job is falsely reported as lost | 39 power losses, `total_power_loss` and `stale_quorum`; `data_status` | holds |
| Jobs keep their order, and a preempted job resumes | `queue_order` | holds |
| An upgrade keeps results, uploads and jobs; versions do not mix | `upgrade` schedules: 2 from 0.1.0 and 2 from 0.2.0, one of them node by node; from 0.2.0 on real machines | holds |
| A random 10% may fail; a lost checkpoint is recomputed; files are not misread; tokens; a first start without a voter; slow links and IPv6 | the authors' tests | not checked |
| The times for 2 billion states, in any numbering and on 40 machines; 4.29 billion states; 1,000 nodes; 10 s for a lost machine; deep inputs; 400 uploaders | see [performance.md](../../docs/performance.md) | not checked |

## Findings

1. **Accepted jobs ended as `failed` on a healthy, idle cluster**, at the limit that `dfamin estimate` gave: 4 of 12 inputs with incompressible rows. Admission assumed that
   all edges can spill, but the search holds them in memory, and each rank of the verifier needs at least one chunk. An example was `generate sink --states 462918
   --symbols 97 --seed 7 --reduction 2` on five nodes of 128 MiB and three threads. Since `edd51f9`, admission counts the search, and small nodes run fewer ranks after
   a shortage. The three inputs that still failed then completed, each after one recovery.
2. **A node of 135 MiB reached 140 MiB** in `spill3`, on `7dd4e13`. Huge pages were the first guess, and `ccdba48` turns them off under small limits. But on `ce38829`, a node of
   150 MiB reached 151 in `damaged_scratch`. Both peaks were about 25 MiB above the 85% that a job may fill, and a node's services are never refused memory.
   **Fixed** by `ee823c7`, which leaves them 32 MiB. The closest peak of the final pass's schedules was 137 of 150 MiB.
3. A damaged scratch file can show a job as `stalled` for up to 6 s, although nothing is wrong any more. It resumes by itself. **Open.**
4. **Nodes hung for good** in 3 of 4 runs of `hash1` on `ce38829`, while they resumed the verification. In all four inspected nodes, a thread of `RangeReader` waited inside jemalloc for
   a mutex that it held itself. A program of ten lines reproduces that: with custom extent hooks, jemalloc deadlocks if a new thread's first call frees a large block. With a
   `merge` hook that just returns false, that program ends, and `hash1` passed four runs of four. **Fixed** by `9c5423f`; no node hung in the final pass.
5. A job that stalled during a fault stays `stalled`, with its old `reason`, as long as another job runs. It said "waiting for nodes" 17 s after the last one had restarted,
   and named a damaged file for 19 s. The cluster was busy, and [recovery.md](../../docs/design/recovery.md) says that such a job does not retry then, but `queued` would be the true state. **Open.**
6. Under a limit below 213 MiB, the out-of-memory message still says that a job may fill 85%. At 128 MiB that is now 75%. **Open.**

### Defects of the harness

- The triggers and the coverage guessed the step from round numbers and counts of operations, which batches and the new jump schedule made wrong.
  Both now read the step from the traces.
- Three mutations no longer applied. Their patterns match again.
- After an upgrade, the checker would have compared the numbering of a result of 0.2.0 with that of the tested program.
- **Schedules silently lose their purpose when a threshold moves.** The renumbering's threshold moved once during the first pass, and so did the memory estimate. Each time, a
  schedule had to follow. `REQUIRED_COVERAGE` caught the first; nothing checks that `unequal` still needs unequal shares. `memory1` no longer runs out of memory, but `spill` does.
- That happened again before the final pass: `32c51da` raised the estimate of the first input of `unequal` to 415 MB, and its cluster admits 412. So `unequal31000` never ran a job.
  CI runs no `unequal` schedule. With 3.9 million states the input is admitted, and still exceeds the 329 MB of equal shares. `beaa0af` made that change.
- One `frequent` schedule reported another `numbering_digest`. Its expected value came from the `--inputs` cache of an earlier build, with another batch policy.
  `minimize` of the tested build gave the cluster's value.
- A wrong guess was that tasks are stolen in every job. With ample memory a rank takes all its tasks in one batch: 21 such jobs had one steal, and 4 jobs on
  small nodes had 35. The schedules therefore slow a node down, or limit the memory.
- Damage to all scratch files was always found in the rows first, so `corrupt_index` damages only the index, and repeats that until a job notices.

## Replaced tests

| change | as strict? |
| --- | --- |
| `80d23b9`: the harness's client confirms the digest of a job that refused an input | Not quite. It does so only for jobs to which it offered another input, which is right. But the downloads before completion and after deletion could then be refused merely for lack of the digest. They now pass it. |
| `80d23b9`: four integration tests pass the digest, or reorder their submits | Yes. Every refusal is still demanded. |
| `8ba1dcc`: the tests of pauses after losses, of speed weights and of admission | Yes. The first two tested behavior that was removed on purpose, and its opposite is now asserted. The three admission tests moved to `capacity_test.cpp`. The golden test allows exactly two dropped fields. |
| `03bdca9`: the jump tests use an eager schedule | Their assertions are unchanged, but they no longer show that the *default* schedule jumps. `jumps_and_priorities` now requires that. |
| `03bdca9`: search depths may reach three times the state count | Weaker by design: trees skip depths. The property that the verifier needs is still asserted. No test covers depths near 2^32. |
| `4357b86`: `resumed_round` accepts a corrected recovery | Yes. Only an entry that first appears in a later attempt is judged by that attempt, and `no_failure` allows one only after an upgrade. |
| `7dd4e13`: the verifier's tests | Yes for the verdicts: every wrong result is still rejected, and cancelling errors are new. A mismatch of distant members no longer names its state, and the test of `query_values` went with that function. |
| `9911f2f`: `RepeatedRequestStealsNoFurtherTask` expects 20 remaining tasks instead of 22 | Yes. A theft is now 10 tasks instead of a quarter of the rest. Both counts are still exact, and a repeated or old request must still take nothing. |
| `9911f2f`: `OtherRanksTakeTheTasksOfABlockedRank` passes `min_batch_count = 2` | Its assertions are unchanged, but it covers less. Before, every rank halved its tasks in its first sweep. Now only the output does so; in the verifier, a rank that was not known to be slow may put all its tasks in one batch. That costs time only, and a new test covers a rank that is known to be slow. |

## Weaknesses of the harness

Those of the [previous audit](promise-audit-0.2.0.md#weaknesses-of-the-harness) remain. Also:

- A round batch lasts milliseconds, so only about half of the faults that it triggers take effect inside one. CI requires only the trigger.
- The traces show that a fault followed a steal, not that the stolen task was unfinished.
- Only a script combines a spilled index with hash rounds, batches and the renumbering.
