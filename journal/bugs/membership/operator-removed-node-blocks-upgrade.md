# A removed node blocked an upgrade

Found by a tester, which is a model. All members stayed on standby, and the status had no problem.

**Cause.** Its lease counted as a running node of the old version.

**Fix.** The lease of a drained node is ignored, also if an earlier release drained it. The status names the nodes on standby and
those for which the upgrade waits.

**Cost.** None.

**Test.** `test_upgrade_names_the_node_that_it_waits_for_and_ignores_a_removed_one`.
