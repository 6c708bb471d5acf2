# Old stripes did not survive an adjacent third after a cluster with zones had shrunk and grown

**Found by** a tester, which is a model.

**How it showed.** Five of 15 nodes held five of seven fragments.

**Cause.** The spreading step cut the nodes by zone, kept the present holders, and gave up silently if that did not help.

**Fix.** [Parity slots are added](zone-not-respread.md) until every tolerated loss is survived.

**Test.** `ToleranceTest` applies random joins, removals and outages, with and without zones, and enumerates the losses with
code of its own. It rejects the earlier layout.

**Cost.** See that entry.
