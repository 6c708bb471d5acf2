# A node with a full disk that had missed a write never scrubbed

**Found by** a tester, which is a model.

**How it showed.** A damaged fragment on such a node stayed undetected until space was freed.

**Cause.** The repair threw for the full disk, which ended each tick before its scrub.

**Fix.** A full disk is a limit of the repair, not an error, and the scrub also follows a pass that has failed.
A fragment of a diverged placement log could make each pass throw too; it now has no holders.

**Cost.** None.

**Test.** `RepairTest.NodeWithAFullDiskAndAMissedWriteStillScrubs`, `RepairTest.FragmentsOfADivergedLogDoNotStopTheRepair`.
