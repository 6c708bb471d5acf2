# During removals, an upload was confirmed on one disk of three members

**Found by** a tester, which is a model, in the [fix for removals beside dead nodes](remove-moves-data-to-down-nodes.md).

**How it showed.** Of five nodes, two were down and two were being removed. An upload was confirmed with a single copy.

**Cause.** During a removal, nodes that are down lose their slots even without a healthy majority. A stripe of one node remained.

**Fix.** Writes wait unless more nodes have slots than the members may lose.

**Test.** `RedundancyTest.WriteWaitsUntilItCanSurviveAToleratedLoss`.

**Cost.** Such a cluster accepts no upload until a node returns, or the dead ones are removed.
