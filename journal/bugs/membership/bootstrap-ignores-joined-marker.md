# `cluster bootstrap` ignored the marker of 0.3.0

Found by a tester, which is a model. A node lost its data during the upgrade, and a second cluster formed.

**Cause.** The [fix for stale markers](operator-stale-joined-marker-blocks-new-cluster.md) let the command override the
unnamed `run/joined`.

**Fix.** That marker prevents any formation again, and the status names it.

**Cost.** The operator must delete one that an earlier cluster left.

**Test.** `test_unnamed_marker_of_an_earlier_release_prevents_formation_and_is_reported`.
