# On a saturated link, reads timed out behind each other

**Found by** a tester, which is a model.

**How it showed.** A worker with 16 threads loaded 120 MB over 16 Mbit/s. Each epoch ended with "no reply within 20000 ms", and the job stalled.

**Cause.** The timeouts of a call, a read and a write included the wait behind other frames on the same connection.

**Fix.** On the bulk lane, a call's timeout counts from the last movement of its connection's queue. A limit of 30 timeouts ends a call
whose handler hangs on a busy connection. A read or write does not time out before the calls that it made at its last progress.

**Test.** `SlowLinkTest`, for reads and for writes.

**Cost.** A hung holder on a busy connection is given up later. Reads and writes still bypass it.

**Second part.** With that fix, hedges still doubled the traffic of a saturated link, and writes that waited for their turn timed out.

- The reads of a node share one window, which includes overdue calls. Each read may keep one call in flight, so none waits for another.
- A holder with an overdue call of any read gets no hedge. On a saturated link that is all of them. A shared window alone gained nothing.
- A write that no holder has failed shares the progress of the others. It is not copied to all slots while its first attempt can still succeed.

One run each, with 400,000 random states, five nodes, one worker of 16 threads, and 15 Mbit/s into each node with a queue of 0.8 s:

| | load | whole job | expired leases |
| --- | --- | --- | --- |
| first fix | 68 s | 130 s | at least 10 |
| shared window alone | 67 s | a write timed out | |
| all three changes | 45 s | 98 s | 4 |

The test is `SlowLinkTest.WritesWaitForTheirTurnWhileTheHoldersHaveNoLeases`.

**What remains.** Transfers fill the queue of such a link, and etcd's messages wait in it, so leases still expire. Preventing that needs a limit on the rate of
all transfers, which was not tried.

`are_leases_kept_on_slow_links` shows it at 4 Mbit/s with a queue of 5 s, in 5 of 5 runs. One of them took nearly the whole observation, so the expected failure is not strict.
At 15 Mbit/s and 0.8 s, a lease expired in 4 of 12 runs, on a loaded machine. Longer queues, Reno and a single worker did not make that certain.
