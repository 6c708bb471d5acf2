# Stalls and false failures

A model's audit of 0.2.0 found no wrong result, but accepted jobs that never finished. All figures are single runs of local clusters on one
overloaded 32-core machine.

## One smaller node
Admission counted the first nodes by ID, less the spare ones. Planning counted the nodes in its own order, and gave every thread
the memory of the smallest. With 512, 512 and 256 MiB, admission saw 780 MB and planning 483 MB, and a job of 608 MB waited for ever.

| option | verdict |
| --- | --- |
| admit by the smallest node | Consistent, but one small node shrinks the whole cluster. |
| leave small nodes out | Monotonic, but half the nodes at half the size add nothing. |
| shares in proportion to memory, always | A node with eight times the memory and the same cores would get eight times the work. |
| **the most even shares that fit** | One candidate for each size of thread. The maximum over the candidates cannot fall with another node. |

The slack had the same fault in a second form: "without the largest tenth of the nodes" accepts less on three nodes than on two, if the
third is small. It is now a function of the total and the largest node. A property test grows random clusters node by node.

A rank also has buffers that do not shrink with its share. So before a job fails, it tries without the nodes as small as the one that
ran out.

## The speed probe
The shares used to come from a probe of each node's speed (`waiting.md`; last in 1f59b8c). It met its target in one of three runs.
In a replayed trace of 400 machines, even weights chosen in hindsight cut the large operations only from 69 to 58 s, and the speeds of two
consecutive jobs correlated at 0.35. It is deleted.

## Lost nodes are not evidence
From the fourth loss without a commit, a job paused for 4, 16, 64, ... s and got smaller batches, which made the step that it
could not finish even longer. A new coordinator began the pause again.

| evidence of a kill for lack of memory | verdict |
| --- | --- |
| the node's last report shows little free memory | Polls are up to 3 s apart, and the peak is often one allocation. |
| the coordinator compares the kernel's counter before and after | Such a job gets coordinators killed too. |
| **the node compares `oom_kill` with a file that it wrote at the start of the epoch** | Survives both. It arrives only when the node is probed again, which is when it matters. |

It misses killers in user space, such as systemd-oomd: a job that they keep killing is retried without pauses until it is cancelled. An
unrelated kill on the same machine costs a pause of a second and smaller batches. The end of a pause is in the job record.

With a worker of five killed every 5 to 10 s for 300 s, a chain of 4 million states stayed `running`, and completed 34 s after the last kill.
It did not get past its jump meanwhile: the search for depths saves nothing within that time.

## Uploads
Four uploaders raise an idle node from 40 to 150 MB, although their bodies are limited to 17: the rest is decoded rows, coded
fragments, and the fragments of the other nodes' uploads. We first meant to subtract the transfers' reservations from the job's usage, but that
accounts for a sixth of it. So transfers slow down on all nodes after the first shortage, and stop for the last try. Stopping them at the first shortage
would hold up downloads for the whole of every tight job.

A trie of 120,000 states and 4,096 symbols fits three nodes of 175 MiB. Beside four uploaders 0.2.0 failed it; now it completed in two of two
runs, and no upload failed.

## Lost checkpoints
Auditing a checkpoint would need a list of everything that the engine may read, which changes with the engine. Instead a read that is blocked
for 2 s asks the holders, and the job gives a checkpoint up when two epochs in a row found a segment lost. The first may have lost only
uncommitted work. Scratch segments stay until the job ends, so the last checkpoint of each earlier phase is a fallback that the engine need not know about.

## A killed coordinator
Seconds from the kill on 32 nodes, for 9 million IDS states:

| | deposed | fault detected | new epoch |
| --- | ---: | ---: | ---: |
| before | 0.38 | 0.71 | 0.72 |
| after | 0.33 | 0.48 | 0.49 |

Deposing a coordinator now also marks it as down. On 64 nodes or more it is first in the election's order, so its successor used to wait a turn of 0.3 s
for it. Nodes keep a control connection to that successor, whose probe otherwise begins with a handshake with each. A watcher that had deposed one coordinator
ignored the next for ten minutes; it now does so only if the first one turns out to be alive.

We had expected seconds of waiting here. Most of the cost is the engine's: the subscriptions are built again, stored hash passes are read, and
the interrupted pass is repeated.

## A commit without progress
Once a commit reset the error count, a job whose search kept running out of address space never stalled, and blocked the queue: each resumed search committed its
unchanged checkpoint. The test that found it failed in 8 of 100 runs, mostly for another reason: the 8 MiB stacks of the verifier's reading threads used up the
reserve of address space. Our first guess, the trial mapping that guards that reserve, made it 26 of 80. With stacks of 2 MiB and no repeated commit, none of 120 failed.

That left the rule to each step of the engine. The committer now compares the checksum of a checkpoint with that of the previous one, also of the one
from which the epoch resumed, and ignores a repetition. A collision would only skip one commit.

## Obsolete reasons
A stalled job does not retry while another one runs, so it said "waiting for nodes" 17 s after the last node had returned. The options:

| option | why not |
| --- | --- |
| Store it as `queued`. | That drops its error counts and lets it preempt at once, so two failing jobs could take turns for ever. |
| Derive the state in each status request. | Status, metrics and queue positions would each need the planner, and no revision would wake a waiting client. |

Instead the scheduler reviews stalled jobs while it supervises an epoch. It sets `is_requeued`, which changes only the reported state, or renews the figures in the reason.

Damaged scratch files on two nodes are found one after the other, at one checkpoint. That counted as a recurring error, and stalled the job for up to 6 s although
each node had discarded its files. The first such report of each node no longer counts.
