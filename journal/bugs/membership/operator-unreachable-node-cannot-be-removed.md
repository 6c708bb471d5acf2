# A node that accepted no connections could not be removed

**Found by** a tester, which is a model.

**How it showed.** `cluster remove` waited until its timeout, and `problems` was empty.

**Cause.** A repair pass finished only if every peer with a lease had replied.

**Fix.** As for [a hung disk](../storage/remove-hung-disk.md). `problems` and the command name the silent peer.

**Test.** `RedundancyTest.SilentRemovedNodeIsNamedAndRebuiltWithoutIt`.

**Cost.** None.
