# Concurrent jobs, and nodes that come and go

## Problem
Jobs ran one at a time. An urgent small job interrupted the nightly one on all its nodes, and one such job every 2 s kept it at round 0. A job never took up a node
that had returned, so it shrank from 12 workers to 5 beside idle ones. [docs/reference/scheduling.md](../docs/reference/scheduling.md) has the present rules.

## One action at a time
`select_queue_action` is a pure function of the job records, the view, the probes and the ages of the epochs. It returns one action; the scheduler applies it and waits for its mirror.
A plan for the whole queue would save that wait, but a coordinator that fails halfway would leave a plan that nobody knows. Here the next decision simply finds the freed nodes.

The existing fence already proves that workers were free: a start fails if any epoch has started since the snapshot, and only a start makes a node busy. A key for each node was rejected,
because one start would need 400 conditions. The price is that starts are sequential: a probe, a transaction and a round trip through the mirror each.

The node of rank 0 measures the age of an epoch and the time to its first commit. The coordinator used to read the progress every 20 s for that, and its successor began again.

## Starvation
Rejected on paper, each by a counterexample:

| rule | fails when |
| --- | --- |
| The priority rises with the waiting time. | A nightly job that has waited for the previous one outranks an emergency. |
| No job is overtaken by one submitted 15 s after it. | The same, and a backlog of 100 old jobs goes before each urgent one. |
| Each overdue job interrupts the others for a time slice. | 100 waiting jobs take all the time of a long urgent one. |
| An epoch cannot be interrupted before its first commit. | The first emergency waits for the load of the nightly job. A job that never starts is not helped. |

Only the *oldest* job has a claim, and its clock starts when a higher priority first keeps it waiting. That suffices, because every job becomes the oldest.
The time is in its record, so it outlasts a coordinator and every node can compute `queue_position`.

Between equal priorities, only a job with `has_overtaken` yields. The order alone would not do: of two concurrent submissions, the earlier position can be accepted after the other job has started.

## Substitutes and growth
Survivors used to divide the lost shards, and a new plan, in which every node reloads, came only at half of the workers. Now a free node takes over vacant shards in the recovery that happens anyway, so the survivors load nothing.
The substitute loads a whole share, so that is done only if a twentieth of the workers is missing.

Growth needs a restart of its own. With a time T to the first commit and a gain of the share S of the workers, it happens once the epoch has lasted max(T / S, 3 T): the job's remaining time is unknown, so it is taken to be as long as the epoch so far.
If the job ends right afterwards, the loss is at most a third of that epoch.

## Drain
A draining node says so in its answers to the coordinator's polls, so nothing is written to etcd, and an idle node stops as fast as before. It does not resign as coordinator first: its successor would restart
all monitors, and when all nodes drain they would pass the role around. `cluster down` sends SIGINT after SIGTERM.

## Measured
`bench/sharing.py`, with all nodes and clients on four cores of a machine with a load average of 75 to 200. **These runs neither confirm nor refute the targets:** a node had at most a quarter of a core, and a second job takes processor time from the first.

| workload | result | target |
| --- | --- | --- |
| 200 jobs of 1,000 to 64,000 states on 16 nodes, two alternating runs | 7.8 and 6.9 a second; 0.3.0 had 5.1 and 6.2 | 4 times 0.3.0 |
| 60 such jobs beside 16 million states, one run | waits of 6.2 s (median) and 11.8 s (longest); the large job took 1.93 times as long, without a recovery | 2 s; 1.15 |
| 24 million states on 12 nodes, one drained every 10 s, two runs | 1.53 and 1.18 times as long, with 10 or 11 workers; a node stopped within 5.8 s | 1.5; 20 s |
| the same with SIGKILL, one run | 1.98 times as long | 1.5 |

In a separate run of 100 small jobs, the cluster used 0.23 processor seconds a job in the nodes, and 0.27 in the nine etcd members. A job spent 2.6 s in its upload, 0.4 s in the queue and 0.7 s running.
So the control plane of uploads limits the rate there, not the scheduler.

From the detection of a killed worker to the write of the next epoch, the scheduler took 44 ms (median) and at most 119 ms, in 61 recoveries of the fault schedules.
The replacements cost their time in the engine: the verification took 12 to 17 s in place of 6 to 7, and with SIGKILL the index took 13 s in place of 4.

The simulation also passed with 3,000 seeds in place of its 42.

## Left open
- A probe of a paused node blocks the scheduler for up to 6 s, and with it the starts and recoveries of all jobs.
- The disk rule counts the whole estimate of a running job, although part of it is already written.
- One reserved node serves all small jobs up to 199 nodes, so a small job waits for the previous one.
- A job that ran out of memory slows the transfers of all jobs.
