# A result from an outage never regained its redundancy after removals and a retirement

**Found by** a tester, which is a model.

**How it showed.** A job completed while one of 31 nodes was dead. Four nodes were removed, and another died and was retired.
`fully_redundant` stayed false, and a minority of the 25 members destroyed the result.

**Cause.** That of [the write before a retirement](storage-write-before-retirement-not-redundant.md). With 30 usable holders, a write still has
14 data fragments, and the placement assumed 13. So it left the retired node's slot vacant.

**Fix.** The same bound of the margin.

**Cost.** None beyond that fix.

**Test.** `EarlierLayoutTest.OnlyItEndangersAWriteDuringAnOutageAfterRemovalsAndARetirement`.
