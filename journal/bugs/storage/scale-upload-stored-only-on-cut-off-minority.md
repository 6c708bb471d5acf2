# An upload was acknowledged with segments that only a cut-off minority had

**Found by** a tester, which is a model.

**How it showed.** 20 of 41 nodes were cut off during an upload, which exited with 0. `submit` then failed, and after the loss of the minority only `delete` helped.

**Cause.** The minority stored the segments among itself, and the majority accepted the receipts unchecked. A finished part counted as stored for ever.

**Fix.** A minority [completes no write](../../majority-side-writes.md). Above 31 nodes, a part is finished only if its segments are readable.
A part of an uploading job whose segments, manifest or member list are unreadable counts as not stored, and a repeated upload with the same
hash replaces them. The audit's verdict on an upload ends with its seal, which has probed the parts.

The record is replaced in place: a deleted key would return from another member's records. So small files that were stored as one group must be
repeated in the same group, and the error says so.

**Cost.** One round of probes when parts are finished above 31 nodes, and when an upload checks parts that are already stored.

**Test.** `test_repeated_upload_replaces_lost_parts`, `LargeClusterTest.*CompletesNoWrite`, and the fault schedules `cutoff`.
