# Slow nodes

## Problem
A node was excluded after 8 s of looking slow, whatever it had cost and whatever the recovery would. That failed in both directions. On 400 machines, one node delayed a job by 40 s before it was excluded. With
[nodes that share cores](control-plane-at-400-nodes.md), 8 to 11 were excluded one after another, at up to 15 s each. The target is at most 10 s for a machine that is killed or slowed to a third.

## Before the first epoch
Three traced jobs on 100 virtual machines showed that the slowest nodes are those whose host withholds processor time (*steal*), and that the upload already shows it. The table has the sum of each operation's slowest node, in
seconds, replayed without the nodes that the rule selects, and with their work spread over the others. **It is a replay of the runs from which the factor was chosen, not a measurement.**

| job | steal share in the upload: median, highest | nodes left out | all nodes | without those |
| --- | --- | ---: | ---: | ---: |
| `product`, earlier engine | 0.08, 0.36 | 2 | 66.6 | 64.8 |
| `product` | 0.06, 0.37 | 2 | 56.4 | 47.2 |
| second generator | 0.08, 0.49 | 3 | 71.8 | 60.9 |

A node is left out if the median one has received 1.2 times its share of the time that it asked for. That needs no recovery, and at most a twentieth of the nodes go, so a wrong choice adds at most 5.3% to each node's work.
Choosing by the first 20 operations gains up to 2 s more in the replays, but costs a restart of about 1.5 s. Smaller shares were not built: the nodes that are slow change within a job.

## Within an epoch
`SlowNodePolicy` adds up how long the median node waits while a node looks slow, and compares that with an estimate R of a recovery. [docs/design/recovery.md](../docs/design/recovery.md#slow-nodes) has the rule.

**Bound.** With k recent exclusions, the next needs a delay of 2^k R / 2. So any interval of 64 R has at most 7 exclusions, and n in a row take at least (2^n - 1) R / 2. If none helps, they lose about
log2(T / R) recoveries in a job of duration T, and at most 7 / 64 of a long one. If the first would help, waiting for it loses R / 2, or the 4 s of evidence if that is more. Both bounds are in terms of the estimate, which is taken as constant.
The count is read from the job's `recoveries`, so it survives a change of the coordinator. `slow_node_policy_test.cpp` checks both on simulated histories.

**Wrong guesses.**

- That steal is as good evidence as a shared core. In the three traces, many nodes had half of their time withheld for several seconds, and one in each job looked slow for 4.3 to 4.6 s. Excluding it in the middle of
  the job would have cost more than it gained, so steal counts half.
- That a shorter average would detect a shared core sooner. By itself it did not: in the long steps of sweep rounds the other nodes are idle for seconds, the median share became unknown, and the rule turned off. An idle node now keeps its last share.
- That two busy loops leave a node a third of its core. In one session they form one scheduling group, and took half.

## Measured
`bench/slow_node.py`: 16 million states of `product` on 4 nodes of one core, on a machine with a load average of 110, so the times are noisy. Without a fault the job took 17.7 to 21.2 s, and once 46.6 s, when other work took its cores.
From 4 s on, two busy loops shared one node's core. The two rules alternated, on the same engine.

| | 8 s of looking slow | delay against recovery |
| --- | --- | --- |
| seconds until the exclusion | 10.9, 13.4, 11.2 | 5.9, 8.6, 5.1 |
| job, s | 30.9, 42.5, 36.2 | 25.4, 34.8, 27.6 |

So the slow node cost 8 to 17 s in place of 13 to 25, and one run of three missed the target. That includes finishing on three nodes in place of four. Killing the node in the rounds or in the verification cost 5.2 and 5.3 s, in single runs.

## Among many busy machines
On 400 virtual machines the rule fired in both runs of the main job, three times in all, and never paid. In the second run, the median node waited for 75 to 90% of the time, whichever node was the last.
The three excluded nodes had been later than the second-last one by at most 0.9 s each. The two recoveries took 11 and 10 s until the first round, and then repeated the uncommitted work.

| delay charged to a node that looks slow | in windows of 4 s of that run's traces, as a share of the time |
| --- | --- |
| the median node's waits | 0.75 to 0.9 |
| the waits of the node that waits ninth least, less its own | 0.1 to 0.25 |
| **the waits of the next node, less its own** | 0.01 to 0.14 |

From 20 workers on, the rule takes the last form, with the least waiting node that does not look slow as the next one. A node with a slow link waits as long as the others, so it keeps the first form.
A reviewer (a model) showed that a node whose processor is withheld within exchanges could then be charged nothing, and that a faster decay could keep a slow node for good. So the charge and the decay are at least an eighth of the median's waits,
and waiting for an exclusion that would help loses at most 4 R there, in place of R / 2.

The same input on the same machines then had no exclusion, and took 89 s in place of 136. Those are single runs, 19 minutes apart, and the recoveries explain only about half of the difference. Two more jobs had none either.
No run on many machines had a node that was slowed on purpose; `slow_node_policy_test.cpp` simulates that.

## The work that is left
A tester's job on 400 machines excluded a node when only the late rounds and the verification were left, and lost 7 s. Two things were wrong.

- **R was too low.** It omitted all waits, but among 400 machines a recovery waits as much as any other step: R was about 6 s, where recoveries took 7 to 11. It now omits only the delay that the slow nodes cause.
  On the simulated 400 machines, a node that delays the job by 40% goes after 8 s in place of under 6, and one that is barely the last after 28 s in place of under 16.
- **The rule ignored the time left.** The node of rank 0 now reports the status's estimate. If the saved share of that is below R, the limit is 8 times as high. So a wrong estimate loses at most 4 R.
  Growth has the same check.

A first job has that estimate only from the verifier's sweep on. We found no forecast of the remaining rounds that holds for deep inputs too, whose narrow rounds look like a rule set's last ones.

## Left open
- A node at half speed is kept, unless its host's steal shows before the job. So is one with a slower processor model.
- A recovery reloads only the lost node's rows, but every node rebuilds its sweep graph and regions, which took 2 to 3 s of the figures above.
