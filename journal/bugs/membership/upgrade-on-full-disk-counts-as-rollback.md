# An upgrade on a full disk counted as a rollback

Found by a tester, which is a model, in the fix of [the earlier store](earlier-store-counts-as-intact.md). With one other node of three down, there
was no quorum.

**Cause.** The witness recorded a store ID that the full disk had not taken.

**Fix.** A store has no ID until that is durable, and the witness records none before.

**Tests.** `test_marker_of_an_earlier_release_is_no_rollback` has the marker that such a node keeps. Only the tester's script fills the disk.
