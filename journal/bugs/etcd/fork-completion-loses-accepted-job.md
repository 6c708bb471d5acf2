# A fork completed an accepted job, and the rejoin undid that after the input was freed

Found by a tester, which is a model. Three nodes were rolled back to before a growth to five, and completed a job. It then returned to `running`, with a `lost` input.

**Cause.** The rejoin undid all that a fork had done to known jobs, apart from its deletions of fragments. The expiry of an upload that the later nodes had accepted lost a job in the same way.
A deleted job returned without its data, and a submission was taken back.

**Fix.** A job that is unfinished at a rebuild from doubtful disks [keeps its input](../../jobs-of-other-histories.md) until it is deleted. A fork's deletion of an accepted job and its seal of an upload stay.

**Cost.** After a power failure without `no_disk_rollback`, those inputs take disk space for longer.

**Test.** `test_fork_frees_nothing_that_the_grown_cluster_needs_and_keeps_its_promises`, `DemotedRecordTest`.
