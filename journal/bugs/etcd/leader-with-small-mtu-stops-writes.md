# An etcd leader whose link drops full-size packets stops all uploads

Open. **Found by** a tester, which is a model.

**How it showed.** The switch port of the leader of three nodes had an MTU of 1400. The other two accepted no job in 180 s, and `cluster status` had no problem. Nothing was lost.

**Cause,** inferred from the logs. Heartbeats and lease renewals are small, so the leader and all leases last. Each connection that carries a larger message hangs.

**Fix.** None was built. The leader could hand over when its scrub repeatedly gets no confirmation. But a scrub also fails under overload and beside damaged members,
and a damaged successor could send its database to the others. The reports of the voters are small too, so they do not show the fault. A safe fix needs a probe with full-size packets,
and a rule that tells which end of a link is faulty.

**Test.** `are_jobs_accepted_beside_small_mtu`, an expected failure.
