# An old probe kept a slow worker, or one with a hung disk

Found by a tester, which is a model. A worker with a hung disk was replaced after 70 and 76 s instead of 32 s. A throttled one was still kept after 300 s.

**Cause.** A regression of counting no declining node as a substitute: the probes were not repeated within an epoch, so a node whose disk had been full
never counted again.

**Fix.** If only the declining nodes stand between a fault and a new plan, `Scheduler::has_substitutes` probes them again, at most every 5 s.

**Rejected.** An expiry would bring back the earlier bug for a disk that is still full.

**Cost.** If such a node is silent but holds its lease, each probe delays the scheduler by up to 6 s.

**Test.** `test_node_whose_disk_was_full_replaces_a_slow_worker`. A hung disk takes the same path, and has no test with a declining node.
