# A job that 0.1.0 had accepted stalled for good after the upgrade

Found by a tester, which is a model. The job waited for 347 MB on nodes with 322 MB, although the same input completed under another name.

**Cause.** The record kept the estimate of the release that sealed it, which had no scratch files and counted more of a node as usable.

**Fix.** When such a record is read, its estimate becomes the memory without scratch files, and its least memory that of its shape.

**Cost.** None known.

**Test.** `AdmissionTest.JobWithTheEstimateOfAReleaseWithoutScratchFilesHasAPlan`.
