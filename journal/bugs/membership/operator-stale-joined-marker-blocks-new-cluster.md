# The markers of an earlier cluster blocked a new one

Found by a tester, which is a model. It never formed on machines with an old `run/`.

**Cause.** The markers did not name their cluster.

**Fix.** Their file names do.

**Cost.** The unnamed `run/joined` of 0.3.0 may belong to either cluster, so it still counts, and the status names it. Letting
`cluster bootstrap` override it was a mistake: a tester formed a second cluster that way. The `run/recover` of 0.3.0 is ignored.

**Still open.** Ignoring an unnamed marker that is older than `node.toml` was considered, not tried. A reinstallation copies that file again, so an
emptied voter would form a second cluster, which is the loss that the marker prevents.

**Test.** `test_new_cluster_ignores_the_markers_of_an_earlier_one`. `test_new_cluster_forms_beside_the_marker_of_an_earlier_release` is expected to fail.
