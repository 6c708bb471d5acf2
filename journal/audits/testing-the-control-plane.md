# Independent test of the control plane and of the changed fault tests

The tester is a model that wrote none of the tested code. It read the changes since 9585340, and reproduced its suspicions on local clusters.
It did write the fixes and the added tests below, and nobody else has checked those.

## Control plane

| change | verdict |
| --- | --- |
| rescue from a discarded database | **Two bugs, both reproduced and fixed.** See below. |
| leaving out nodes with busy hosts | **Two bugs, found by reading and fixed**, with unit tests. Successive jobs each left out a further twentieth, because the exclusions outlast a short job. A job that no longer fitted fell back to all reachable nodes, also those with a full disk. |
| slow-node policy | No bug found by reading, which missed that a paused node of two was never excluded; e8343383 fixed that. A slow node stays if the job needs its memory. Nodes of different releases never compute together. |
| flaky tests through either | None found. Leaving out needs 20 nodes, and the nodes of one test machine read the same steal time. On a virtual machine with a load of 100 to 150 on 32 cores, none of the 1,430 logs that part of the Python suite had left named a slow or avoided node. That is weak evidence: no log of an intended exclusion was among them. |
| hedged read | No bug found by reading. The change has no test of its own. |
| hosts file | As documented, in eight files. A file that begins with `node-a` worked in 0.4.0, and now needs the header. |
| `warm_memory_mib` | With half of 128 and of 256 MiB, two jobs near the admission limit, 65 s apart, had no recovery. The peaks were 110 and 206 MiB. At 128 MiB the node purges the warm memory again, so the setting gains nothing there. |

### The rescue

**A deleted job returned.** A voter missed the deletion of a job by 0.4.0, and one key of another job was damaged in its database.
The reader dropped that value silently, so the database looked diverged, not lagging, and the node rebuilt etcd with the deleted job.
A damaged part or progress key would likewise have been left out of a rescued job. Now one wrong checksum anywhere in the file stops the rescue; the log names the jobs, and the file stays.
No checksum covers `create_revision`, so neither a tombstone nor another ID of an accepted job counts as a divergence any more.

**An unreadable `etcd-discarded.db` made `cluster recover` fail** on its node. The rebuild now goes on without the file.

Left open, each with a test in `JobRescueTest` that is expected to fail. Both need a database of a release before 0.5.0:

- If a user deletes a job that shows as `uploading` before the rescue, its tombstone can hide another job that has this ID in the discarded database.
- In a lagging database, a damaged `create_revision` of an unfinished upload still looks like a divergence.

## Changed tests

| test | verdict |
| --- | --- |
| `Jumps.ContinueFromSavedDepthsAndValues` | Stricter: the same seeds and assertions, and one more run. |
| `Jumps.CommitEachStageAfterACrash`, `ContinueEachPointerJumpingFromSavedLinks` | As strict. They lost only checkpoint version 6 and the estimated depths, whose code is deleted. |
| `StepLimitTest` | Accepted. It covers only resumed jumps now; `FollowPaths.FailsIfDoublingDoesNotEnd` has the other step limit. |
| `ResumesHashRoundsWithTheSameNumbering`, the crash tests of batches and vetoes | **Weaker, restored.** The first crashed from the 8th operation on, and its replacement from a quarter of the job on. `SweepRounds.NumberEquallyAfterCrashesFromTheFirstOperationsOn` has the old limits, and passes. |
| `ResumedRounds.DoNotEvaluateTheFinalPassAgain`, the tests of the early jump | Deleted with their code. |
| schedules `closure`, `checkpoint`, `interrupted_split` | As strict: the same workloads, seeds and delays. The last has one more kill. |
| schedule `sweep` | **Weaker, restored.** `batch` crossed a change of the kind of round, and `sweep` does not. `interrupted_switch` kills in a path hash, in the first index round and in round 70. It passes: the job resumed from round 28, before its switch in round 34. The third kill caused no recovery in that run. |
| mutations `no_verification`, `wrong_merge`, `unrestored_records` | Run: the checker catches all three. |
| `test_jobs_of_a_release_continue` | Accepted: it requires exactly one restart, the right result, and now also that the old logs are freed. |
| `test_migration_faults.py` | Only additions. The later change to the setup of the diverged cluster keeps the assertion that it has diverged. |
| `RefusesAnEtcdThatLacksTheRequiredHistory` | As strict: it repeats only after a timeout, and a successful read still fails it. |
| `ReadAvoidsCorruptFragmentAndTriggersItsRepair` | Accepted: it waits for the same count. |
| `ResumesTheReachabilitySearch` | Stricter: a third crash limit, with the same seeds and threshold. |
| `test_large_deep_input_fits_the_least_limit` | Accepted as an expected failure, on another input with `--jumps off`. Its first input is said to fit now, and no test asserts that. |
| `FaultDetectorTest`, `LateRecordTest`, `ProgressTest`, the hosts file, admission, the mutants of shared code | As strict for the new designs. The first has a shorter deadline for a slow node. |

The scratch files of sweep rounds are damaged only in process, by `SweepRounds.ResumeAfterDamageToScratchFiles`. No cluster schedule aims at them.

## A slowdown on the way

`generate layered --states 8400000 --symbols 4 --depth 300` took `minimize` 51, 40 and 44 s of processor time with the sweep rounds, and 13, 15 and 16 s at 9585340,
alternately on four loaded cores. The job prepares the sweep, gives it up after 11 rounds, and then builds the index anyway.
Since 02ee95e9 such an input takes no sweep rounds; it was not timed again here.
