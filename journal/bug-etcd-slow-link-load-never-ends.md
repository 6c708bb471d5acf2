# On a saturated link, reads timed out behind each other

**Found by** a tester, which is a model.

**How it showed.** A worker with 16 threads loaded 120 MB over 16 Mbit/s. Each epoch ended with "no reply within 20000 ms", and the job stalled.

**Cause.** The timeouts of a call, a read and a write included the wait behind other frames on the same connection.

**Fix.** On the bulk lane, a call's timeout counts from the last movement of its connection's queue. A limit of 30 timeouts ends a call
whose handler hangs on a busy connection. A read or write does not time out before the calls that it made at its last progress.

**Test.** `SlowLinkTest`, for reads and for writes.

**Cost.** A hung holder on a busy connection is given up later. Reads and writes still bypass it.

**What remains.** The threads have separate windows, and hedged calls add traffic. In one run that load took 152 s without a recovery,
where the tester had measured about 70 s with one thread.
