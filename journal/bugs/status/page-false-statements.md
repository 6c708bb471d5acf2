# False statements in a job's status and on the page

A tester, which is a model, saw these in a browser. Each test is in `job_status_test.cpp`, unless a file is named.

| what showed | cause | fix | test |
| --- | --- | --- | --- |
| A lost quorum was blamed after a rolling restart, or for a kill soon after the quorum had returned. | Restarted voters, and any disconnection of the last 15 s, counted as evidence. | A node that kept its lease refutes the first. The second is forgotten once all workers have answered. | `CauseNamesALossOfTheQuorumOnlyOnEvidence` |
| The loss of the quorum had the time of its return. | A recovery has only the time of its new epoch. | The cause says how much earlier the loss was. | the same |
| One or two of three killed workers were named. | The first refusal ends the epoch. | The probes before the next epoch complete the list. | `CauseNamesAllLostWorkers` |
| "No complete job had a similar size and worker count", although one had. | The history had one entry for each size. | One for each size and worker count. | `HistoryKeepsJobsOfOneSizeForEachWorkerCount` |
| "About 2 s" for over 10 s. | A late phase counted as about to end, until it was late by half the job. | The estimate is also withdrawn once the delay exceeds it. | `EstimateScalesTheLatestSimilarJobUntilItIsFarExceeded` |
| Cancelling turned a wait in the queue into `outage`. | Only a new epoch recorded that wait. | A cancellation does too. | `WaitAfterAPreemptionStaysQueuedWhenTheJobIsCancelled` |
| The page of a paused node looked live for 19 s. | It waited for the request's timeout. | It turns gray after 3 s without an answer. | `test_status_page.py` |
| The redundancy alert took two hours, not one. | Both its expression and its `for` waited an hour. | Only `for` does. | `test_alerts.py` |

**Cost.** The history has more entries.
