# A fork from snapshots without a reboot freed the input of an accepted job

Found by a tester, which is a model, in the fix of [the rollback without a reboot](volume-rollback-without-reboot.md). The job returned from
`complete` to `running`, as `lost`.

**Cause.** Only a rebuild marks the jobs that a fork inherits. The etcd members restarted as intact, so none took place.

**Fix.** A valid store that matches its marker, but not its witness, shows that the whole volume has returned. The node then revokes the marker of its
etcd member too. A damaged record file, or one that was restored alone, still leaves etcd in use.

**Tests.** `test_outdated_volume_counts_in_no_majority` checks the revocation.
