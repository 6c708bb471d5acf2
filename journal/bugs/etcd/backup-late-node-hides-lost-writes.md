# A node that returned late after a recovery noticed no loss

Found by a tester, which is a model. It joined silently and deleted the packs of lost jobs.

**Cause.** A recovered etcd repeats revision numbers, which are also job IDs.

**Fix.** The recovering member first listens with its two ports swapped, so that nobody else uses it, and records the revision at
which the recovery starts. Each recovery starts a generation, which the etcd client puts into the high bits of a
revision. It reads that record once for each member and Raft term. A saved mark from a discarded range is recognized at any time.
The generation was first a count, but a tester recovered from two survivors in turn, and got the same one. It now advances by a step
that the clock chooses; two such recoveries more than an hour apart collide with a probability of 1 in 4,096.

**Rejected.** Raising etcd's own revision: 3.4.23 has no option for it.

**Cost.** One more read after each election. Job IDs are large after a recovery. A restore of the whole cluster from a backup
still repeats IDs.

**Test.** `test_recovery_outranks_later_voters_and_revisions`.
