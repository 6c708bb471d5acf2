# A start of 0.5.0 on an upgraded node counted as a rollback

Found by a tester, which is a model, in the fix of [the earlier store](earlier-store-counts-as-intact.md). With one other node of three down, there
was no quorum.

**Cause.** The store ID was in the marker, which 0.5.0 rewrites without it.

**Fix.** The ID has a file of its own. After a marker of an earlier release, only the ID is compared, since that release may have changed the records.

**Tests.** `test_marker_of_an_earlier_release_is_no_rollback`.
