# The last check of the promises of 0.5.0

A tester, which is a model and wrote none of the checked code, listed the promises, recorded clients under faults, and checked the record.
**No answer was wrong, and nothing was lost within the stated limits.** It found two bugs of shard jobs, and fixed both. Nobody else has reviewed those fixes.
The IDs below are those of its list of promises, which is not part of this repository.

## Method

All runs used the [fault harness](../../docs/design/testing.md#fault-harness) with new seeds, on 6 cores of a machine with a load of 100 to 340. The clusters had 3 to 13 nodes.
A script outside the repository added schedules, and gave the generators new seeds too. Except in the first 14 runs, which used the harness's own oracle, each expected result was that of
`dfa-reference`, a sequential Hopcroft minimizer, and each state map that of release 0.4.0.

| subject | schedules |
| --- | --- |
| closure rounds | 8.4 million states, with both ID widths |
| shard files | generated ones in both layouts, and shuffled records with duplicates, scattered IDs and missing transitions; faults in each step of the grouping, lost disks, lost checkpoints, rebuilds |
| wide IDs | jumps, renumbering, scratch files, bursts of faults, lost disks, rebuilds |
| concurrent jobs, rebuilt quorums | four clients with priorities; power failures of all nodes; the destruction of 5 of 11 or 6 of 13 nodes, all of them voters; snapshots on a minority while the others lose power |
| the least admitted memory | the limit of `estimate`, with one of 3 nodes killed: dense, hashed and deep, shard files, wide IDs |
| upgrades | from each of 0.1.0 to 0.4.0 at once; from 0.4.0 node by node, and after the replacement of a voter, with a power failure within 6 s |

| recorded | all runs | 43c47d57 | 064cee96 | a240a3ce |
| --- | ---: | ---: | ---: | ---: |
| runs (passed) | 101 (97) | 28 (28) | 14 (14) | 4 (4) |
| faults | 501 | 131 | 59 | 26 |
| client commands | 56,717 | 15,304 | 7,889 | 2,360 |
| jobs | 1,188 | 301 | 197 | 35 |
| jobs of shard files | 291 | 76 | 25 | 11 |
| jobs with 64-bit IDs | 266 | 69 | 66 | 16 |
| downloads | 4,036 | 1,021 | 697 | 112 |
| recoveries | 429 | 103 | 53 | 21 |
| rebuilds of etcd | 68 | 16 | 12 | 4 |

The last three columns are successive commits after both fixes. On a240a3ce, `minimize` also gave the oracle's bytes for 24 new inputs of eight families.

One more job had 22 million states of `product`, enough for the low estimate of sweep rounds. It completed on 2 of 3 nodes at the least limit of 591 MiB, with a peak of 502.
That input is minimal, so only its size and digest were checked.

## Violations

| promise | finding | outcome |
| --- | --- | --- |
| C16 | A shard job that lost its checkpoints stalled for good with a lost input, although its records were intact. | [Fixed](../bugs/jobs/lost-grouped-rows-lose-shard-job.md). |
| G19 | `nightly.sh --uploaded` never submitted a job of shard files. It waited for a state count, which exists only after the grouping. | Fixed, with a test. |

Three further runs failed through the tester's own errors, and passed once those were corrected. Two expected `--part` ranges of a state map without the added dead state, which the ranges count; they were repeated
with their seeds. One passed `--expect-input-digest` to a client of 0.1.0, and was repeated with another seed.

## Verdicts

*Held* means that a rule of the checker tested it, and found no violation.

| promises | verdict |
| --- | --- |
| A1 to A4, B1 to B4, B11 | held |
| B10, G8, G9 | held for whole and partial downloads; no damage was injected into a transfer |
| C1 to C5, C13 | held |
| C6, C11 | held for `stall_reason` and `queue_order`, as the concurrent jobs have changed it |
| C16, G19 | violated for shard files, and fixed; otherwise not tested |
| D1, D4 to D6, E1, E2 | held up to 13 nodes |
| F1, F2, F6 to F8 | held: no node exceeded its limit, and `submit` accepted each job at the limit of `estimate` |
| G2, G3, G5, G7, H2, I3 | held for the commands of the harness |
| J7, J8, J10, J13, J14 | held |
| A5 to A10, B5 to B9, B12 to B14, C7 to C10, C12, C14, C15, D2, D3, D7, E3 to E9, F3 to F5, F9 to F11, the other promises of G to J, and K | **not tested** by this audit; the test suite covers many |

## Promises that the documents have weakened

Neither the release's plan nor the design of the control plane allows these. The documents now state each.

| promise | was | is |
| --- | --- | --- |
| D1, D2 | Admission ensures the disk space for any tolerated outage. | For a large job, only while up to a tenth of the nodes is down. |
| F1 | A node stays within `memory_limit_mib`. | Nothing is reserved for the job records, about 3.5 kB a job. |
| C12 | `--workers N` computes on N nodes, if that many are healthy. | A first epoch can leave out up to 5% whose hosts are busy. |
| C3, C7 | A fault repeats about a second, or one round. | Also the next round up to its split, or the whole grouping of shard files, which was to have checkpoints. |
| B10 | A download is compared with the verifier's digests. | Not the IDs and the label table of shard files. |
| J10 | After a power failure, 31 nodes resume with 4 absent, by the design. | With none absent, because a rebuild now assumes snapshots on any minority of up to 31 members. That closed a loss. |

These changes are allowed: a `submit` must identify its input (G3, G4); jobs run concurrently, and can overtake (C11); repair follows the margin instead of a timer (E5);
requests need a majority of the members (D6); `cluster recover` loses nothing (J12); a running job restarts at the upgrade (J13); nodes and clients before 0.4.0 are refused (J14); `nightly.sh` is new (G19);
the time left follows the job's progress (K3). Eleven attempts (B6, C8) and the stall of a job that does not fit (F4) weaken nothing.

## Changed tests

The tester read the changes to fault tests that their authors reported, and found each as strict as before, or deleted with its mechanism.
`test_jobs_that_only_the_survivor_of_a_recovery_has_outlast_the_upgrade[late_after_reboot]` now also deletes the empty uploads, and so no longer covers that reboot without deletions.
`test_long_polls_leave_sessions_for_other_clients` now lowers the priority of its waiting clients, which changes its timing but no assertion.
The tester also read the last changes of the control plane, and found no defect. One would have made 400 nodes wait for 399 after a power failure; it was limited to 31 members.

## Not tested

- More than 13 nodes, real machines, and IDs above 2^32: the wide engine ran only on small inputs, which cannot show a truncation.
- Shard files above a million states, invalid ones under faults, and `.dfz` downloads under faults.
- Forks, and the recoveries of 0.3.0 that left diverged databases.
- Every timing and speed promise, damaged etcd databases, hung disks, clock steps, file formats, the library, packaging and monitoring.
