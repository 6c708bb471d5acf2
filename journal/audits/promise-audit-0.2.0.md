# Promise audit

Two models that wrote none of the product's code audited it. The first listed the promises, and extended the
[fault harness](../../docs/design/testing.md#fault-harness) while the code was still changing. The second repeated its checks with new seeds on the
final code, **`c023afe`**, whose `src/` last changed in `e94042e`. **Neither found a wrong result or a lost job.** "Script" is a test that is
not in the repository. The audits of the previous release are in [their own file](promise-audit-0.1.0.md).

## Runs on the final code

No run failed, and none was repeated. The local runs shared a 32-core machine, at load averages of up to 130.

| run | extent | result |
| --- | --- | --- |
| the 16 named schedules; from seed 27480: 14 plain, 3 `burst`, 3 `long`, 5 `upgrade` | 153 faults | 41 passed |
| from seed 27480: 3 `adjacent`, 2 `hash`, 1 `relay`, 5 `phase`, 2 `memory`; memory4-5 | 86 faults | 15 passed |
| 5 `upgrade` seeds that stop all nodes during a job, because the five above made no job recompute | 15 faults | 5 passed |
| the 9 mutations | one run each | all caught |
| the 16 fuzzers | 40 s each | no finding |
| script: public rule sets, foreign generators and irregular automata against a reference minimizer, in one process and on 3 nodes | 129 inputs; two had 8.6 million states | equal bytes and numbering |
| the integration tests of upgrades, durability, memory, collisions, IPv6, slow links, access, recovery, transfers and cluster commands | 75 tests | all passed |

The local histories have 603 jobs, 157 recoveries and 2,003 downloads. According to the nodes' traces, faults interrupted 13 epochs in a
jump, 4 in hash rounds, 4 in reachability, 5 in the output and 11 in the verification. The last two overlap their storage
operations with computing. Only the `phase` and `hash` schedules write traces. Of the 254 faults, 8 missed their trigger and came late.

### On real machines

15 servers of 2 cores had no zones. Three clients and three observers recorded the histories on a further machine, with the harness's
clients and checker. The expected results were computed on another machine. Each run was made once, and **none has a violation**.

| run | faults | jobs | recoveries | downloads |
| --- | --- | ---: | ---: | ---: |
| 9 minutes of jobs with priorities, of up to 8.4 million states | see the next table | 62 | 50; 38 after a preemption | 215 |
| upgrade from 0.1.0 during a job, which recomputed | then nodes 0 to 4, five of the former voters, lose power for 40 s and return with empty disks | 22 | 3 | 68 |
| that cluster with 135 MiB a node; the peak was 121 MiB | a power loss; nodes 5 to 9 cut off for 10 s | 15 | 5; 1 for lack of memory | 52 |

| fault of the first run | duration | first new job downloaded after |
| --- | ---: | ---: |
| the coordinator loses power | 40 s | 32 s |
| 10 kills, each when the status showed hash rounds, a jump, reachability, the output or the verification | 3 s | not required |
| nodes 0 to 4 cut off | 60 s | 16 s |
| nodes 5 to 9 paused | 60 s | 17 s |
| nodes 10 to 14 lose power, and return with empty disks | 60 s | 32 s |
| one disk at 10 operations a second, and 10% packet loss at another node | 35 s | not required |
| three sides of five nodes; `cluster status` exits with 1 | 25 s | not required |
| all servers lose power | 3 s | not required |
| nodes 3 to 7 cut off in one direction | 35 s | not required |

These times include the wait behind earlier jobs; after the upgrade it was 33 s. Faults and preemptions together interrupted 19 epochs in a
jump, 2 in hash rounds, 3 in reachability and 5 in the verification. None ended in the output: it was over before the kills took effect. Five further
kills found no job in their step. A power loss dropped the unsynced writes but kept the kernel running, so the script changed
the recorded boot ID to simulate the reboot.

## Promises

The evidence is from the final code. The named rules were checked locally and on real machines, except that no job stalled on the latter.

| promise | evidence | result |
| --- | --- | --- |
| A complete job is exactly minimal, verified and fully written | `download_bytes`, `early_download`; the reference minimizer; the mutations `wrong_merge` and `unrestored_history` | holds |
| An accepted job is never lost | `job_retained`, `completion` | holds |
| A job resumes from its committed round, also in hash rounds and jumps | `committed_round`, `resumed_round`; 107 local recoveries resumed above round 0 | holds |
| Numbering and output are equal on any machines, with any memory | `result_fields`; the script, at 1 to 3 threads and on 3 nodes | holds |
| No partial or wrong result without a majority | the same rules, under faults of most or all nodes | holds |
| Final states and deletions are final; faults fail no job | `end_final`, `deletion_final`, `no_failure` | holds |
| A name never returns the result of another input | `input_identity`: 320 local inputs with one changed label were refused. Script: two inputs that collide in the 64-bit checksum. | holds |
| `input_digest` and `reachable_state_count` are right, and a stale part is refused | `result_fields`; the count comes from the expected state map. `test_transfer.py`. | holds |
| Patterns that fail the first attempt do not fail the job | Script: such an input completes in attempt 2, with the numbering of `minimize` | holds |
| Progress without a minority, a zone or an adjacent third | 60 local windows of `minority_progress`; 9 belong to `adjacent` schedules, of 11, 13 and 31 nodes | holds, **except** [after a reboot](promise-audit-0.1.0.md#findings), as before |
| Durability after power loss, and empty, old or damaged disks | the schedules. Script: 12 results of 0.1.0 on 31 nodes, after the upgrade and the loss of the last 11 disks. | holds |
| The status names lost jobs, and no others | `data_status`; `test_durability.py` | holds |
| The status shows no false health | Script: 3 of 5 nodes killed; an unknown job's page; `fully_redundant` after an upgrade | holds |
| A node stays within its memory, and the queue moves on | `memory_limit`, with 4 local recoveries for lack of memory and a peak of 112 of 135 MiB. Script: tries and chains peaked at 327 of 512 MiB. `test_memory.py`. | holds |
| A stalled job gives its reason, and resumes by itself | `stall_reason`, in `stalled_job`; the mutation `no_stall_reason` | holds |
| Jobs keep their order, and an interrupted job resumes | `queue_order`; 8 local preemptions under the rules above; `test_recovery.py` | holds |
| An upgrade from 0.1.0 keeps results, uploads and jobs; versions do not mix | 10 local upgrades under load, 4 of them node by node; 5 jobs recomputed; `test_upgrade.py` with both programs | holds |
| Files are neither misread nor miswritten | Script: 19 cases of text formats, directories and hosts files; colliding outputs, modes and symbol names | holds |
| The read-only token changes nothing; a rotation fails no client; etcd accepts only its cluster | the authors' `test_access.py` and `test_cluster_commands.py` | holds |
| Slow links and IPv6 work | `test_slow_link.py`, `test_ipv6.py` | holds |
| 2 billion states in 60 s; 4.29 billion states; 1,000 nodes; 10 s for a lost machine; deep inputs; 400 uploaders | see [performance.md](../../docs/performance.md) | not checked |
| A random 10% of 400 nodes may fail; commits lag by at most 2 s; etcd's space alarm and `cluster recover`; cgroup limits | the authors' tests, and the earlier audits | not checked |

## Runs of the first audit

All were local, at load averages of 24 to 129. All 130 schedules passed.

| run | commits | extent | result |
| --- | --- | --- | --- |
| 14 named schedules and 23 seeds of the earlier kinds | `8ea54b9` | 158 faults, of which 41 had [no trigger](#defects-of-the-harness) | 37 passed |
| the new kinds of schedule, and 9 named ones with the repaired trigger | `96fec57` to `a6b6c06` | 118 faults | 32 passed |
| from seed 14000: 3 `adjacent`, 2 `hash`, 1 `relay`, 5 `phase`, 3 `memory` | `b368176` | 80 faults | 14 passed |
| the 16 named schedules; from seed 15000: 14 plain, 3 `burst`, 3 `long`, 5 `upgrade` | `508534c` | 159 faults | 41 passed |
| memory4-7; adjacent9 and adjacent13, of 31 nodes | `4c18137` | 26 faults | 6 passed |
| the 9 mutations | `a6b6c06` | one run each | all caught |
| the 16 fuzzers | `b368176` | 40 s each | no finding |
| script: public rule sets, foreign generators and irregular automata against a reference minimizer, in one process and on 3 nodes | `96fec57`, `4c18137` | 162 and 227 inputs; two of each had 8.6 million states | equal bytes and numbering |

The histories have 1,940 jobs, 315 recoveries and 6,562 downloads. According to the nodes' traces, faults interrupted 16 epochs in a
jump, 10 in hash rounds, 2 in reachability, 8 in the output and 12 in the verification.

## Findings

The second audit found one inaccuracy, and the first audit the others.

- When an upgrade discards a checkpoint, the job's entry in `recoveries` still names the committed round as `resumed_from_round`,
  although the job recomputes from its input. `attempt` does rise. Seen on real machines. **Open.**
- After an upgrade, `fully_redundant` was true too early. On 31 nodes it was true for about 4 s while 5 to 8 voters were still
  among the first 11 nodes, whose loss would have stopped the cluster. Fixed in `0d33b4f`. On the final code the flag turned true
  after 6 s, with the last move of a voter, and none of its 203 true readings came too early.
- `cluster status` exited with 0 for some seconds after 3 of 5 nodes were killed, although it listed them as silent. Fixed on `508534c`.
- Clang 14 could not compile three range views, so four fuzzers could not be built. Fixed on `b368176`.
- A job whose checkpoint is unreadable stalls even if its input is intact, and no status but its `reason` shows the loss. This needs a
  loss beyond the tolerance, and [storage.md](../../docs/design/storage.md#unreadable-jobs) states it. Found by reading. **Open.**

### Defects of the harness

- **The trigger `commit` had stopped firing.** It matched the order of the status fields, and `data_status` came between two of them.
  Schedules still passed, with their faults 8 s late and in any phase. It now parses the status, and the coverage names missed triggers.
- The mutation `wrong_merge`, and with it `no_verification`, no longer applied. `test_mutations.py` now checks all patterns.
- A wrong guess was that jumps had shortened the deep jobs of the old schedules. `layered` still takes 14,993 rounds at depth 15,000.
  `counter` takes 18, and now serves to reach jumps.
- A hash pass of 8.4 million states lasts 0.2 s, less than the observers need to see its commit. Such triggers poll by themselves.
- Small nodes alone caused no lack of memory, because the estimate was high enough. Rows of 4,096 symbols on three threads exceed it.

## Replaced tests

| original | replacement | as strict? |
| --- | --- | --- |
| `ReportsLossBeyondTheTolerance` | `CountsUnrecoverableFragmentsOnlyOfUnreadableJobs` | Not alone: it names the unreadable job itself. But the unchanged `test_cluster_status_reports_a_loss_beyond_the_tolerance` demands the count of a whole cluster, and `test_durability.py` adds losses that the original missed. Lost checkpoints no longer count. |
| `test_job_that_lacks_memory_is_refused_or_stalls`, with 12 MiB | the same, with 87 MiB | Yes. The assertions are unchanged, and 87 MiB leave a job 10 MiB after the new reserve. |
| `CheckpointsOfForwardedRoundsTakeNoOperations`, over 450 rounds | `CheckpointsOfExchangeRoundsTakeNoOperations`, over 300 | Yes. The code commits 319 rounds; one operation a checkpoint would leave about 287. |
| `RejectsSavedDigestThatDiffersFromPieces` | none | The digest is no longer saved, but summed from the pieces. |
| the tests of forwarding, datagrams, the asynchronous search, a jump's cutoff and malformed jump records | tests of the new search and jumps | Their code is gone. |
| `test_page_shows_jobs_and_nodes` failed on any console message | It fails on security messages. | Slightly weaker: a script error shows only if it breaks the test of the refresh. |
| `DeletedJobFreesSpaceAndBecomesUnreadable` | It first waits until the node has stored something (`65e1ecd`). | Stricter. An empty node passed for one that had deleted, and no assertion changed. |
| `ResumesHashRoundsWithTheSameNumbering`, `MinimizesDeepAutomataWithForcedJumps` | the same, with further inputs (`41dc80d`) | Yes. All earlier inputs are still checked. The required counts of passes and jumps are unchanged, but the new inputs now help to reach them. |
| the check of `discard_epoch` | none | The function is gone; only that test called it. |

The other changed assertions, up to `c023afe`, follow intended changes of behavior or wording.

## Weaknesses of the harness

- Above 500,000 states the expected bytes come from release 0.1.0, and the expected numbering always comes from the tested program.
- `resumed_round` trusts the product's own report, and `minority_progress` allows 180 s.
- `queue_order` does not demand that an urgent job overtakes, because a coordinator may learn of it late. `test_recovery.py` does.
- Hash rounds had only two passes in the schedules. `ResumesHashRoundsWithTheSameNumbering` covers more.
- `memory_limit` reads the node's process, without etcd.
