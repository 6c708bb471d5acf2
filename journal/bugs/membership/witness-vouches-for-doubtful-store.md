# A rolled-back volume counted as intact at its second start, or with a marker of 0.5.0

Found by a tester, which is a model, in the fix of [the rollback without a reboot](volume-rollback-without-reboot.md). With one other node down in turn, a complete job was unknown,
and its name accepted another input.

**Cause.** Each start wrote the store's fingerprint to `/dev/shm`, also if the store had just counted as rebooted, and so made the evidence for the next start.
And a marker of 0.5.0, which returns with the snapshot, turned the comparison of fingerprints off.

**Fix.** Only a store that is admitted, or that a rebuild has counted, writes the witness, together with the state of its disk. Fingerprints are compared whenever this release has
confirmed records, whatever the marker says. Without a witness, a marker of 0.5.0 counts as rebooted if `/dev/shm` is newer than the marker.

Counting every such marker as rebooted would make each upgrade wait for all nodes. So one case remains: a snapshot of 0.5.0 returns in the same boot, and someone has deleted the
witness from a `/dev/shm` that stays mounted. That node has the same files as at its first start after the upgrade, and so can all nodes that it reaches.

The witnesses were also never deleted. A starting node now deletes those that are a day old, and whose `node.toml` is gone. A missing witness only makes a store count as rebooted.

**Cost.** The upgrade of containers counts as a reboot, like each of their later restarts.

**Tests.** `test_snapshot_counts_in_no_majority_without_direct_evidence`, `test_witness_of_a_deleted_node_is_deleted_after_a_day`. The remaining case of the first is expected to fail.
