# A node with a hung disk could not be removed

**Found by** a tester, which is a model.

**How it showed.** `cluster remove` timed out, although no node lacked a fragment.

**Cause.** A blocked deletion held the thread that answers comparisons, and a repair pass finished only if every peer with a
lease had replied.

**Fix.** Deletions have their own thread. A pass reads around silent peers, and after 10 s of silence counts for a removal
without them. That is safe because [a survey](remove-releases-needed-node.md) follows. The node also [loses its
lease](../status/storage-dead-disk-fully-redundant.md).

**Test.** `RedundancyTest.SilentRemovedNodeIsNamedAndRebuiltWithoutIt`.

**Cost.** None.
