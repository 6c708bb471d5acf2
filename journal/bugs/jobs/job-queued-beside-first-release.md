# A job stays `queued` without a reason beside a node of 0.1.0

Open. It was on the list of known bugs. With a coordinator of 0.1.0 and two upgraded nodes, the only job is still `queued` after 8 s.

**Cause.** 0.1.0 has no standby state, and its nodes and later ones do not see each other: see [upgrades.md](../../upgrades.md).

**Considered, not tried.** The coordinator is a released program, so only the newer nodes can change. They could stay on standby while a lease of 0.1.0 exists.
That changes when a cluster switches its version, and a mistake there blocks or splits every upgrade. They could also add a reason to the status, which
needs those leases in the membership and still runs no job. Neither was small enough to test in the time left, and the upgrade procedure excludes this state.

**Test.** `test_job_beside_a_coordinator_of_the_first_release_runs_or_has_a_reason`, expected to fail.
