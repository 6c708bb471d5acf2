# The test of queue positions raced its running job

`test_concurrent_submissions_have_distinct_queue_positions` failed once, with position 6 instead of 7. Its logs were not kept.

**Likely cause.** The job that blocks the queue took 0.97 s in a later trial, and ended 0.28 s after the test's last request. Had it ended sooner, the next job would have left the queue.

**Change.** That job now takes a round for each of its million states, and the test also asserts that it still runs.
