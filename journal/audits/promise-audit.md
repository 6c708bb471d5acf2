# Promise audit

A model that wrote none of the product's code listed the promises, extended the [fault harness](../../docs/design/testing.md#fault-harness), and
checked each promise. The final pass, on `148bc98`, found **no wrong result and no lost data, but [one failure of progress](#no-progress-under-frequent-kills)**, which is not fixed.
"Script" is a test that is not in the repository. The audits of [`beaa0af`](promise-audit-beaa0af.md), [0.2.0](promise-audit-0.2.0.md) and
[0.1.0](promise-audit-0.1.0.md) have their own files.

## Final pass

The tested program is the release build of `148bc98`. A separate build of that commit had the same SHA-256. The mutations were not run.

### On one machine

CI shared the 32 cores, and the load average reached 95.

| run | extent | result |
| --- | --- | --- |
| campaigns | 34 schedules, with 180 faults and 375 jobs; 5 faults missed their trigger. Two upgrade from each release. | 33 passed, also `memory1`; **`frequent41000` failed** |
| script: the differential test | 42 inputs, in four runs each; 6 had 2^23 states or more, 9 jumped, and 1 was renumbered | no difference |
| script: parsing | 447 inputs, of which 307 were invalid | none misread |

Epochs were interrupted in round batches (12), hash rounds (4), the search (7), the depths of a jump (40), the jump itself (2), the shuffle (37), the translation (1),
the restoration of the numbering (6) and the check of the state map (7). One schedule, which is not in the repository, aimed three faults each at `restoring rows` and
`checking rows`; the traces show one interruption in each. There were 16 faults after a steal, 7 recoveries from damaged scratch files, 15 recomputed jobs and 1,811 refused tokens.

### On real machines

A script ran 8 clusters on 20 virtual machines of 2 cores, with the clients on another. The checker found **no violation** in their 144 jobs.
The times are in seconds, for each cluster. Clusters shared the machines, whose traffic went through tunnels.

| clusters | interval | until a new job was downloaded | longest stall (limit 30) |
| --- | --- | --- | --- |
| 20 nodes of 0.1.0; of 0.2.0 | before the upgrade | 13; 6 | 3.8; 1.9 |
| | after an upgrade under load | **70; 91** | 2.2; 2.1 |
| 20 unequal nodes; 20 in three zones | no fault | 4; 1 | 0.7; 0.7 |
| | a third has no power for 55 s, and returns with empty disks | 13; 14 | 1.6; 2.5 |
| | a third is cut off | 37; 11 | 8.1; 7.4 |
| | 10% are cut off, and return with old disks | 18; 13 | 2.5; 5.9 |
| | a third is paused | 23; 11 | 5.3; 5.5 |
| 20 unequal nodes; 9 that renumber; 4 that spill | 18, 11 and 31 kills in chosen steps | 25; 22; 31 | 3.9; 6.1; 12.1 |
| 5 nodes, `ids` | 33 kills, one every 3 s | 13 | 10.6 |

The second pair also survived a partition without a majority that ended in a power loss of all servers. The memory peak closest to its limit was 164 of 175 MiB.

- **Two triggers never fired**: `jump` and `second_hash_pass`. Jumps were interrupted only on one machine.
- Both times after the upgrade exceed the [former limit](#the-failed-progress-check-of-the-previous-audit) of 50 s. The new jobs waited behind
  `layered --states 60000 --symbols 4 --depth 3000`, whose 2,996 rounds took 26 to 61 s.

### No progress under frequent kills

`frequent41000` kills a node every 3 s during `mixed --states 8400000 --symbols 4 --depth 3000`. No job completed within 180 s (`minority_progress`).
The job reached round 1,187 after 39 s, and stayed there for 140 s. After the last kill it completed in 16 s, with the right result.

A jump commits nothing before its end. Each epoch rebuilt the index, replayed the log, and was killed in `jump: depths` at the latest. In the last epoch, the jump ended
after 8.5 s, of which a rank computed for 1.8 s, so the machine's load contributed. The limit is general: **a job does not advance while faults come faster than a recovery and
its next jump take.** The schedule is unchanged.

To look for a regression, it ran again after CI had ended: twice on `148bc98` and three times on `7f12a9c`. All five passed, which does not cancel the failure.
The older build was not tried under the same load.

## First pass

The code was still changing. All runs shared one 32-core machine. They cover `7f12a9c` to `fd8fd05`, of which only the last has vetoes.

| run | extent | result |
| --- | --- | --- |
| campaigns | 29 schedules, with 128 faults and 681 jobs; 3 faults missed their trigger | all passed |
| script: the differential test | 52 inputs, each in `minimize` at two thread counts and on two clusters, one of them near the least memory; 7 had 2^23 states or more, and none was renumbered | no difference from a sequential Hopcroft minimizer, or in `numbering_digest`; `attempt` 1 |
| script: parsing | 756 inputs as parts, CSV or AT&T text, some compressed; 500 were invalid. A second parser decides what damaged parts mean. | none misread, in `minimize` or `submit` |
| script: the audit for real machines, on loopback addresses | 8 clusters of 4 to 20 nodes, on `7f12a9c` | one [false alarm](#defects-of-the-harness) |

A last build added three unmerged commits to `a8d24c5`. The script's upgrades and its 150 kills passed, and all its triggers fired. Two of three schedules passed. **`memory1` failed**:
admission, which one of those commits extended by the buffers for wide rows, refused a job of that schedule. `fd8fd05` had passed it.

## Promises

The evidence is from the final pass.

| promise | evidence | result |
| --- | --- | --- |
| A complete job is exactly minimal, verified and fully written | `download_bytes`, `early_download`; the differential script | holds |
| An accepted job is never lost, and resumes from its committed round | `job_retained`, `completion`, `committed_round`, `resumed_round`, with faults in batches, hash rounds, the search, jumps, steals, the renumbering and spills | holds |
| Numbering and output are equal on any machines, with any memory | `result_fields`; the differential script | holds |
| No partial or wrong result without a majority | the same rules, under faults of most or all nodes | holds |
| Final states and deletions are final; faults fail no job; a name has one input; jobs keep their order | `end_final`, `deletion_final`, `no_failure`, `input_identity`, `queue_order` | holds |
| Progress without a random 10%, or one zone in three | one `tenth` and one `zone` schedule; real machines | holds |
| Progress without an adjacent third | one `adjacent` schedule; real machines | holds |
| A node with an old or empty disk catches up before it votes or answers; confirmed data is not lost | one `disk` schedule, and those above. The observers ask single nodes. | holds |
| A lost checkpoint is recomputed, with the same result and numbering | 3 `checkpoint` schedules: 13 losses | holds |
| A wrong token is refused, and the read-only one changes nothing | `authorization`: 2,373 refusals | holds |
| Files are not misread | the parsing script | holds |
| Jobs complete on unequal nodes, and with damaged scratch files or full disks | `unequal`, `spill` | holds |
| Jobs complete under frequent kills | 3 `frequent` schedules; real machines | **[fails](#no-progress-under-frequent-kills) in one** |
| A node stays within its memory; a stalled job gives its reason | `memory_limit`, `stall_reason` | holds |
| An upgrade keeps results, uploads and jobs | two `upgrade` schedules from each release; real machines | holds |
| A check against wrong merges is exact, or has a proved bound below 2^-64 | The previous audit reviewed the proofs. | the verifier's later changes are not reviewed here |
| A first start without a voter; token rotation; slow links and IPv6 | the authors' tests | not checked |
| The times and sizes of [performance.md](../../docs/performance.md) | | not checked |

## The failed progress check of the previous audit

On real machines, [one `minority_progress` check failed](promise-audit-beaa0af.md#on-real-machines): no new job completed within a fault of 50 s. That history was not
examined again. Two controls on three nodes show that **the check was wrong in both directions**:

| control | a new job within 50 s | longest time without an advance |
| --- | --- | --- |
| no fault; three clients, whose jobs complete about every 15 s | fails in 62 of 140 intervals | 2.8 s |
| small jobs; a majority is paused for 33 of the 50 s | passes | 33.3 s |

It measured the length of the queue. The rule itself is unchanged, but **its interval on real machines grew from a fixed 50 s to at most 180 s**, the limit of the local schedules.
In exchange, the new rule `stall` fails any 30 s in which no job reaches a phase, a step or a committed round for the first time. It passes the first control and fails the second.

A second model reviewed and accepted that. It found two gaps in the script, which are closed: the report passed if an interval was missing, and short faults could not fail `stall`.
One fault now lasts at least 55 s. The local schedules do not apply `stall`, and no mutation tests it.

## The collision bound of round batches

- **Each figure was too small by a factor of 2.** Keys are truncated sums, so they can also agree if the leading bits of the difference are all 1. With 16-bit coefficients and 8 leading
  bits, the values 1 and 3 collide with 1.34 x 2^-8, and 64 and 192 with 1.5 x 2^-8.
- A speculative hash of 0, which equals that of an untouched state, was omitted. It fits in the corrected figure.
- The result, 2^-11 for the largest jobs, is an estimate: it takes a keyed bijection for a random permutation. It concerns only the chance of a second attempt. Safety rests on the verifier.
- Vetoes add no case. Values keep 64 bits and a key for each round, and an owner ends the batch if a block has two silent subblocks.

[algorithm.md](../../docs/design/algorithm.md#collisions) has the corrections.

## Defects of the harness

- `authorization` at first took every successful `delete` with the read-only token for a violation. The job had been deleted 30 ms earlier, and the command had only read that. The rule now allows exactly this case.
- The first parsing script mixed arcs of three and four columns, which dfamin refuses as ambiguous. That run is not counted.
- The [weaknesses](promise-audit-beaa0af.md#weaknesses-of-the-harness) of the previous audit remain. CI runs none of the four new kinds of schedule.
