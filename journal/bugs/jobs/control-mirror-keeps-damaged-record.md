# The mirror kept a record of a replaced member

Found by a tester, which is a model. The queue stopped, because every write of the scheduler was fenced.

**Cause.** The mirror copied a damaged revision, and later read only newer entries.

**Fix.** By [the confirmation of every reply](../etcd/high-revision-member-loses-jobs.md), which covers the reads and watch
events of the mirror.

**Cost.** One read on a second member for each batch of events.

**Test.** `OutdatedStateTest.MirrorNeverAdoptsADamagedRevision`.
