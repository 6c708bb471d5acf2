# A coordinator whose log blocked scheduled no further job

Also found as `control-coordinator-log-blocks-scheduler`. Both finders are testers, which are models. The second job stayed `queued`.

**Cause.** Logging was synchronous, so the scheduler blocked in it, while another thread renewed the lease.

**Fix.** A node logs through a bounded queue, which drops its oldest lines. The scheduler has no other disk access.

**Cost.** A killed node can lose its last lines.

**Test.** `test_blocked_io.py::test_node_whose_log_is_blocked_runs_jobs`.
