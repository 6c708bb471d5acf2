# A snapshot from before the present store counted as intact

Found by a tester, which is a model, in the fix of [the rollback without a reboot](volume-rollback-without-reboot.md). The snapshot was from before
the upgrade, or before `data/` was copied.

**Cause.** The file in `/dev/shm` was named by the store ID, which returned with the volume. A store of 0.5.0 had no ID, and skipped the witness.

**Fix.** The file is named by the node, and has the ID of the last store that confirmed records. A store on standby saves nothing, so a rolling
upgrade can still be reversed.

**Tests.** `test_outdated_volume_counts_in_no_majority[snapshot_of_an_earlier_store]`.
