# A node exited without logging why

Found by a tester, which is a model. `event=data_directory_replaced` was in the log after 5 of 10 such exits.

**Cause.** Since the log became asynchronous, a flush only queues the line, and `_Exit` did not wait for it.

**Fix.** The disk monitor gives the log a bounded time before it exits. It cannot wait for good, because the log may be blocked.

**Cost.** With a blocked log, the exit comes that much later.

**Test.** The test of a replaced data directory in `test_disk_faults.py` asserts the line.
