# One damaged etcd database and one rebooted voter stopped a cluster of three

Found by a tester, which is a model. All nodes ran, but answered 503 until the operator ran `cluster resume`. Nothing was lost.

**Cause.** The rebooted voter waited for the two more complete logs. Those members elected a leader, but their replies differed, so neither node got
a lease. Only the third database could decide. The rebooted voter asked one of them to [yield](reboot-and-broken-link.md), which a member with a leader refused.

**Fix.** It refuses only if its node also has a lease, which is what its report calls having a leader. The start gate is unchanged.

**Cost.** The cluster resumes after 10 to 25 s, and the status does not name the damage until then.

**Test.** `test_rebooted_voter_starts_beside_two_members_that_differ`.
