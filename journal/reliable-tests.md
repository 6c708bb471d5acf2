# Tests that a faster engine cannot break

**Problem.** Two causes made the Python tests unreliable, and both would grow with a faster engine.

1. No test had cores of its own. Eight processes ran at once, each local cluster divided *all* cores among its nodes, and the limits are in wall time.
   [Six schedules once timed out](audits/fault-tests-beside-builds.md) with no logs kept, and two were excused from the progress rules.
2. A test that needed a running job submitted a deep input and raced it. Two such tests had already lost, and both fixes only made the input deeper.
   The script that records a release lost the same race when we first ran it on 0.4.0.

## Pause points

| option | verdict |
| --- | --- |
| deeper inputs | It fails again with each gain, and costs processor time. |
| a key in `node.toml` | Released programs refuse unknown keys, and every way of starting a node would have to write it. |
| an HTTP route | It is a production interface, and a restarted node forgets the pause. |
| **a file in a directory that an environment variable names** | Every node of a test inherits it, and it outlasts restarts. Without the variable, it costs one `getenv` an epoch. |

Only rank 0 pauses, in the sink that already sees each phase, step and checkpoint. The fault detector would exclude it as a straggler after 8 s, or as stuck after
60 s, so its report says that it is paused. A short job never saves, so a pause that awaits a save makes the checkpoint timer always due.

Two first versions were wrong.

- A condition on the phase also matched checkpoints, whose phase is the *next* one. A job then paused in `reachability` although the test had asked for `rounds`.
- A changed condition was checked again at the same point, so no test could go from one save to the next.

The random schedules use no pause points: a job that stands still has no messages in flight. Their triggers can still miss a step that a faster engine
shortens, which `REQUIRED_COVERAGE` reports.

## Cores

| option | verdict |
| --- | --- |
| four cores for each process | Most tests wait, so most cores idle. |
| two pytest runs, with four and with two cores a process | Each has its own tail, and the split needs tuning. |
| any free cores for each test | The cluster that a process shares among its tests would have to move with it. |
| **two cores for each process; a marked test also locks its neighbor's** | One run, and nothing moves. |

Single runs, while builds at idle priority and other tests used the rest of the 32-core machine:

| schedules | cores each | result |
| --- | --- | --- |
| 26 small clusters with small jobs | 2 | all passed, in 20 minutes together |
| `frequent2`, formerly excused | 4 | a new job in 17 s of the allowed 180; longest stall 1.4 s of 30 |
| `unequal1`, formerly excused | 4 | new jobs in 29 and 67 s; longest stall 9.3 s |

So the two needed no change of the product. No limit, seed or workload of a schedule changed.

**A third cause.** One schedule failed with an empty `harness_error` after a correct history. The kernel's log showed a segmentation fault of Python in
`pthread_rwlock_unlock`, on a second thread, at its exit. The only thread that had used OpenSSL was the daemon thread of the rejoin monitor, so we infer that its
destructors ran after the library's cleanup. The harness now joins it, and reports the exit code.

## Mutations

We ran the five mutations of the control plane and the storage once, after the stored records had arrived. Three were caught.

- `no_fencing` was missed, because a renamed call had taken the fence out of its pattern, which still matched the next line. The corrected one is caught.
- `unanimous_start_gate` was missed, and by release 0.4.0 too, so we deleted it. In its schedule, the rebooted voter of the first step joins a live quorum
  without asking the gate, and those of the second must wait anyway. No schedule now shows that the gate is no stricter than necessary.

## Sleeps

A sleep before "nothing happened" also passes if nothing ran. The test of a lost input now runs another job after its sleep, which a due retry would precede.
A general counter of the runs of each `PeriodicTask` would serve the rest, but adds a metric for a few tests, so we left it out. The sleeps that remain are
the durations of faults, and waits for a request or a periodic check that leaves no trace.

## Failures under overload

Three CI runs in a row each failed in another test. Reading the tests found two races. Running them with 3 to 4 processes a core, at a load average of
150 to 240, found the rest. Each failure had a cause other than slowness, except the last.

| test | cause | fix |
| --- | --- | --- |
| `unequal1`, twice blamed on the host | **The product.** Six nodes retire one that is down for 20 s. Admission then subtracted its slack again, and refused every later job. The schedule passed only if its next submission came within those 20 s. | The [retirement](retirement.md) record keeps whether the peak was even, and admission counts a node that was not replaced. |
| any two tests, in 2 of 3 runs with 22 to 24 processes | Their loopback subnets, made of a process ID modulo 254 and a random byte, were equal. The log said `Address already in use`, and the test waited 300 s. | A cluster holds an abstract socket with the name of its subnet. |
| a recovery by 0.3.0 whose databases did not diverge | The test killed etcd once a key was in its file. We infer that the kill preceded the write of the meta page. | It first requests a snapshot, which commits. |
| the fragments of a job that cannot be adopted | Repair had moved them to another node. | The test counts the copies on all nodes. |
| a small job at `memory_limit_mib = 79` | A node that had received an upload already used all that a job may fill. | 128 MiB, and ten times the states |
| a lost checkpoint (by reading) | The last recovery need not be that of the loss, because the job can grow afterwards. | The tests read all recoveries. |
| `stop_processes` (by reading) | It waited for the node, but not for its etcd member. | It waits for the process group. |
| 100 clients of `wait` beside a `status` | The node has 42 sessions, so 58 clients repeat their TLS handshakes, and that of `status` timed out. One of 6 runs failed, also with the 100 at a lower priority, which made the runs three times faster. | The lower priority, four cores, and `needs_low_load`. The server still has no queue for sessions. |

In the same overload, progress checks took 121 s of 180 in `frequent2`, 138 s in `unequal1`, and at most 47 s in 11 other schedules. The host stole
17 to 45% of the processor time in most samples with all cores busy, and 1 to 2% in those with idle cores. So these two no longer start with the other heavy tests.

## The rare failures that a review predicted

**`ReplacesAVoterThatIsGone`.** We ran copies of it at once, on cores that other work shared. Each copy has nine etcd members at nice -10.

| copies a core | before | after |
| --- | --- | --- |
| 2 | 0 of 18 failed | |
| 3.5 to 3.7 | 2 of 22 | 0 of 14 |
| 5 | 12 of 20 | 18 of 20, with only the first of the two changes below |

Every failure was the wait for a settled cluster. In most, the members lacked the processor time to form it. In a few, all nodes had registered and the
test's own reads timed out: each poll made a TLS handshake with each member, and all nine had to succeed in a row. The wait now keeps its connections,
reads only once all views agree, and names its obstacle. We cannot show that the one earlier failure, which has no log, had this cause. The unit tests that run nodes now have a CI step
after the builds.

Not changed: until a member first answers, the supervisor's check of it has a timeout of 1 s that does not grow. In these runs it restarted members
after 20 s that were probably just starved.

**Required coverage of the schedules.** Two entries raced a step: the epochs interrupted in the output and in a closure. `trigger NAME` needs only a
line of a log or trace, which stays there. Both schedules now begin with the kill of a held job, and keep all their other faults.

- The first report of a closure precedes its first operation, so a kill there counts for the step before. The closure now also reports between its passes.
- Holding rank 0 in the output does not force a theft: in `damaged_scratch` it has no further task. That job has over 20 thefts anyway.
- We first missed a third race, and found it by looking at the counts: `concurrent1` had 0 to 4 preemptions, and none in 1 of 7 runs. Its first job is now held
  until another preempts it, and 10 runs had 3 to 6.
- The count of postponements follows from the faults: a partition and reboots that together exceed half of the voters cannot end in a rejoin. It stays exact.

**Five voters without a majority.** By reading, the test had two races. It demanded "only 5 of 11" of the first report, although the count is lower until all five have
answered. And its one deletion had to reach etcd during the election that the kill of four voters can cause. We guessed that the second was the frequent
one, but 4 of 4 runs passed in which the leader was always killed.

**Sessions.** See [the evicted handshakes](bugs/clients/slow-handshakes-are-evicted.md).

## Continuous integration

- The objects, the released programs and the passes of clang-tidy are cached outside the checkout. One source took 24 s to check, and 0.45 s from the cache.
  The key is the content of all included files, not the preprocessor's output, which lacks `NOLINT` comments and macro definitions.
- The package no longer builds alone: only `build/release` must be clean for its recipe.
- The release build's unit tests run beside the other builds, and all unit tests use a process for every two cores instead of four.
  They [mostly wait](continuous-integration.md). They are not pinned, because ranks on more cores give the sanitizers more interleavings.
