# Two kinds of restore from before the growth still served alone

Found by a tester, which is a model. The node was filled by `cp -r`, or installed from an old copy of the operator's directory,
and lost an accepted job.

**Cause.** The [test for a copied record](restored-node-directory-serves-alone.md) missed a copy with new times in the same
directory, and a record without voters.

**Fix.** The birth time of the credentials' directory counts too, and a record without voters is a copy.

**Cost.** A restore onto new machines needs `cluster wait` or `bootstrap`.

**Test.** `test_restored_node_directory_resumes_only_if_the_cluster_has_not_grown`.
