# A coordinator that kept pausing was never excluded

Found by a tester, which is a model. Paused for 2 s of every 2.6 s, it still computed after 90 s.

**Cause.** Flapping was measured as silence toward the coordinator, whose own clock skips its pauses.

**Fix.** The pauses that a node reports itself count as outages too, each with at most 5 s, so that a single one excludes nobody.

**Cost.** None known.

**Test.** `FaultDetectorTest.PausesOfTheCoordinatorCountAsFlapping`.
