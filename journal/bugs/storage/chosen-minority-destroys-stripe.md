# A chosen minority destroyed inputs and results above 31 nodes

**Found by** the design of the stripes, which left it as a known issue.

**How it showed.** In a `fully_redundant` cluster of 33 nodes, 16 of one stripe returned with empty disks. An accepted job and a complete one were `lost`.

**Cause.** All fragments of a segment were on one stripe of up to 31 nodes.

**Fix.** Inputs and results get a [wide copy](../../wide-copies.md) over all members. Reads fall back to it, lost stripes are restored from it, and `fully_redundant` waits for it.

**Cost.** 2.2 more bytes on disk and 3.2 on the wire for each byte, in the background.

**What remains.** The interval until the copy is written, which `ChosenMinorityTest.SegmentsSurviveBeforeTheirCopiesAreWritten` shows.

**Test.** `test_chosen_minority.py`, `ChosenMinorityTest`, `WideCodeTest` and `AdmissionTest.CountsTheWideCopyAbove31Nodes`.
