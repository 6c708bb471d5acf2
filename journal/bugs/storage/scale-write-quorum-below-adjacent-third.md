# With 32 nodes in 8 alternating racks, an adjacent third destroyed an accepted job

**Found by** a tester, which is a model.

**How it showed.** One node was slow during a `submit`. Right after it, 11 adjacent nodes returned empty, and the input was `lost`.

**Cause.** That third had 8 holders of a stripe of 16, and the tolerance was clamped to 7.

**Fix.** The [new layout](../../stripes-by-worst-loss.md) clamps nothing, and gives that third 6 holders.

**Cost.** None in this cluster: the quorum is 14 of 16, where it was 15.

**Test.** `PromisedLossTest.NewSegmentsSurviveWithoutAddedSlots`. `EarlierLayoutTest` shows that its checker rejects the layout of 0.5.0.
