# Idle connections without a token failed an accepted job

Found by a tester, which is a model. 1,000 silent TCP connections to a node of 256 MiB ended its job as `failed`, "job does not fit".

**Cause.** Each connection allocated its TLS buffers when it was accepted, their number did not depend on the memory limit, and the fifth
shortage failed the job, whoever had taken the memory.

**Fix.**
- A connection allocates nothing before its first byte. It then needs a session, and all sessions get a sixteenth of the limit. An evicted
  session counts until it is freed: an event loop can accept hundreds of sockets before it sees one eviction end.
- No shortage fails a job. Where it did, the job is `stalled` with `exceeds_cluster_memory`, keeps its input and checkpoint, goes last in the
  queue, and is tried again after 50 s or when memory is added. `wait` exits with 1 there, as it did.

**Cost.** A node below 3 GiB serves fewer than 1,024 active connections at once: 42 at 128 MiB. The others wait.

**Tests.** `test_service_memory.py`; `test_job_that_cannot_fit_stalls_with_the_figures_and_the_queue_moves_on`, which replaces a test that
demanded the failure; `FaultResponseTest.JobThatFitsNoPlanGoesLastAndIsTriedAgainWithinAMinuteOrOnMoreMemory`.
