# Symbol names that a sealed job adopted got no wide copy

Found by a tester, which is a model. On 33 nodes, `fully_redundant` stayed true, and 11 empty disks made the result of a job of release 0.3.0 `lost`.

**Cause.** A copy counted as complete while its job's stage was the same. A job of a release before 0.4.0 adopts names without a change of its stage.

**Fix.** A copy belongs to a stage and to whether the job has adopted names. The coordinator reads that from etcd in each tick, and so does the node that reports `fully_redundant`,
so the report is false from the moment of the adoption. The first attempt compared `Job::symbol_hash`, and failed: the mirror never has that field.

**Cost.** Only while a cluster with wide copies holds such a job: one range read of etcd every 250 ms, and one for each status.

**Test.** `test_names_that_a_complete_job_adopts_get_a_wide_copy`.
