# A coordinator with a hung disk kept its lease, and saw no new jobs

Found by a tester, which is a model. They stayed `queued`.

**Cause.** Its etcd member forwarded renewals, but applied no entries.

**Fix.** None of its own. A node whose disk hangs now gives up its lease and [kills its
member](../etcd/hung-member-blocks-learners.md), and the script holds. The variant in which a relay has the hung disk was not run
again.

**Cost.** Jobs wait until the node withdraws.

**Test.** The schedule `hung_coordinator_disk`. Unlike the script, it does not force the coordinator to use its own member.
