# An upgrade discarded the only database that had the jobs since a recovery of 0.3.0

**Symptom.** Once, in a test, 0.3.0 logged `no two etcd members confirm revision` after its `cluster recover`. The upgrade then replaced the survivor's
database as damaged, and the job that only it had was gone.

**Cause.** The survivor had applied a write beyond the commit index in its log ([as found earlier](recovery-of-killed-voter-diverges.md)). Removing the log's
last records reproduces that in every run. The new members replay the shorter log, so their revisions are lower, and every later write with a condition on a revision fails there.
0.3.0 trusts the answer of one member, and keeps working on the survivor. The other two get only the *creation* of each job, under another ID, because the ID was the revision.
So the majority, which the scrub believes, has the wrong database.

| option | why not |
| --- | --- |
| refuse the upgrade, and repair with the old release | Its recovery replays the same log, and diverges again. |
| give the survivor's jobs to its record store, for adoption | Adoption merges by ID. The IDs of the majority's empty uploads reach those of the survivor's jobs after about ten jobs, and **a name would get the result of another input**. |
| compare in the scrub, before the member stops | A survivor that has rebooted, or that the coordinator has removed, is erased without a start. |
| **keep every discarded database file, and compare it with the stored records** | Chosen. There is one place where a database is erased. It needs a reader of that file, of 180 lines. |

**Fix.** If the file has accepted jobs that the records lack, the node rebuilds etcd, and replaces the empty uploads by those jobs. Otherwise it deletes the file.
A database that merely lags also has jobs that the records lack: those that an earlier release deleted, without a tombstone. It is told apart by the jobs that the cluster
created before the file's last revision, all of which a lagging database has.

Deleting or cancelling one of the empty uploads deleted the fragments of the job that has its ID. Refusing that would need to know that no survivor is still to come. So the record
of such an end now keeps the fragments, and the rebuild replaces it. Only uploads of 0.3.0 and earlier without a part or a receipt get such a tombstone, and `delete-fragments` overrides it.

**Left open.** Until the rebuild, seconds after the survivor's start, the jobs show as `uploading`. A job is not rescued if its ID is that of another accepted job, or if the placement logs of the
two sides have diverged too. The file and the fragments then stay, and the log names the jobs.

**Test.** `test_jobs_that_only_the_survivor_of_a_recovery_has_outlast_the_upgrade`, `test_job_that_an_earlier_release_deleted_does_not_return_from_a_lagging_database`.
