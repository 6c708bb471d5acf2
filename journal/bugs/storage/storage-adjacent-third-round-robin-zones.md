# With small alternating zones, an adjacent third destroyed an acknowledged result

**Found by** a tester, which is a model.

**How it showed.** 33 nodes were in 17 alternating racks. Right after a job, 11 adjacent ones returned empty, and the result was `lost`.

**Cause.** Each stripe was a block of adjacent nodes. Its parity was clamped to two thirds, and only the repair filled the further slots.

**Fix.** The [new layout](../../stripes-by-worst-loss.md) spreads each stripe over the lines and the zones at once. A new stripe needs no further slots.

**Cost.** None: such a cluster stores 2.06 times its data, where it stored 3.67.

**Test.** `PromisedLossTest.NewSegmentsSurviveWithoutAddedSlots`, and the fault schedules `racks`.
