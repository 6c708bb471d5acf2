# A recovery during an upgrade stayed on standby, and later deleted results

Found by a tester, which is a model. The operator went back to 0.3.0, and the next upgrade deleted the results made since.

**Cause.** The switch needed a majority that was gone. The recovery had begun a generation of revisions, which 0.3.0 ignores, so its job IDs changed later.

**Fix.** The recovery first switches the cluster to the survivor's release. The cost is that there is no way back from then on.

**Test.** `test_recovery_completes_an_upgrade`.
