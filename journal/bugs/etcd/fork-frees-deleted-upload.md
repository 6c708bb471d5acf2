# A fork freed the input of an accepted job when a client deleted or replaced its upload

Known from the analysis of [forks](../../jobs-of-other-histories.md). The job returned as `lost`.

**Cause.** Only the expiry of an upload kept its fragments after a rebuild from doubtful disks.

**Fix.** Every deletion of such an upload keeps them, by one condition in `erase_job`.

**Cost.** If a power failure without `no_disk_rollback` interrupts an upload that is then replaced, its parts stay until `dfamin delete-fragments`. `cluster status` names them.

**Test.** `test_fork_frees_nothing_that_the_grown_cluster_needs_and_keeps_its_promises`.
