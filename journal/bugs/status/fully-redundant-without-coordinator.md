# Without a coordinator, `fully_redundant` ignored the missing wide copies

Found by a tester, which is a model. During an election of 300 ms, 33 nodes reported `fully_redundant` for a result without a wide copy, which 16 empty disks then destroyed.

**Cause.** Only the coordinator knows the state of the copies. Without one, the check was skipped.

**Fix.** The copies then count as unchecked, as when the coordinator does not answer.

**Cost.** Above 31 nodes, `fully_redundant` is false during each election.

**Test.** `RedundancyProblemsTest.WideCopiesAreUncheckedWithoutACoordinator`.
