# Results written just before a retirement lacked a fragment, while `fully_redundant` was true

**Found by** a tester, which is a model.

**How it showed.** One of 34 nodes in three zones was destroyed while jobs ran. After `fully_redundant`, an adjacent minority destroyed a result.

**Cause.** The placement assumed that a write has one data fragment fewer for each avoided slot, and left the retired node's slot vacant.
`fully_redundant` only compared the disks with that placement. The audit skips the jobs that are younger than the last fault, and a retirement was none.

**Fix.** The margin is a [bound over all codes](../../stripes-by-worst-loss.md). The repair checks each segment against the tolerated losses,
and a retirement starts an audit. The upgrade applies the new rule to the earlier stripes, and so repairs what 0.5.0 has stored.

**Cost.** The slot of a retired node gets a substitute more often.

**Test.** `PromisedLossTest.SegmentsSurviveAfterRandomChanges` and `SegmentsOfTheEarlierLayoutAreRepaired`,
`EarlierLayoutTest.WriteBeforeARetirementIsRepairedByTheUpgrade`, `RepairTest.SegmentWithTooLittleParityIsNotFullyRedundant`.
