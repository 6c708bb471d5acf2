# `wait` never returned for a job that had outgrown the cluster

**Found by** a reviewer who read the code, and reproduced by a tester; both are models. After its grouping a shard job needed more memory than the healthy cluster had, and was "waiting for nodes".

**Cause.** `exceeds_cluster_memory` required a shortage at run time. The removal of nodes or a lower `memory_limit_mib` had the same effect on any job; one of our tests even expected that message.

**Fix.** It holds for every stalled job that has no plan while all nodes are healthy, and the `reason` has both figures.

Disk space is still not estimated again after the grouping. The estimate has slack for outages, so that would stall jobs that fit. A job that does fill the disks stalls with that reason.

**Cost.** None.

**Tests.** `test_wait_ends_for_a_job_whose_estimate_has_outgrown_the_cluster`, `JobWhoseEstimateOutgrowsTheClusterExceedsItsMemory`.
