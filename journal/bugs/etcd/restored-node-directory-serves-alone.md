# A node directory from before the growth served alone

Found by a tester, which is a model. The first node of a grown cluster, restored with its node.toml, accepted a job that was then lost.

**Cause.** Its formation record was as old as its data, and it was its own quorum.

**Fix.** A record that was copied shows that by its birth time, or by that of its directory. If all voters that answer have only such
records, they wait until `cluster bootstrap`, `wait` or `up` has asked a majority of the nodes in the operator's directory for later voters.

**Not enough.** A delay in which later voters can speak up: they may all be down. It was [added later](rollback-before-growth-serves-alone.md).

A second tester passed the first version with `cp -r` into the emptied directory, and with the operator's record, which has no voters.
So the birth time of the credentials' directory counts too, and a record without voters is a copy.

**Cost.** A cluster whose node directories were all copied needs one of those commands. Backups of 0.3.0 have no record, and a file system
without birth times shows no copy; both resume as before.

**Test.** `test_restored_node_directory_resumes_only_if_the_cluster_has_not_grown`.
