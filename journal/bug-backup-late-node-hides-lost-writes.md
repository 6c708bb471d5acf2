# A node that returned late after a recovery noticed no loss

Found by a tester, which is a model. It joined silently and deleted the packs of lost jobs.

**Cause.** A recovered etcd repeats revision numbers, which are also job IDs.

**Fix.** The recovering member first listens with its two ports swapped, so that nobody else uses it, and records the revision at
which the recovery starts. The etcd client adds 2^40 to a revision for each earlier recovery, and reads that record once for each
member and Raft term. A saved mark from the discarded range is recognized at any time, and IDs never repeat.

**Rejected.** Raising etcd's own revision: 3.4.23 has no option for it.

**Cost.** One more read after each election. Job IDs are large after a recovery. A restore of the whole cluster from a backup
still repeats IDs.

**Test.** `test_recovery_outranks_later_voters_and_revisions`.
