# No spare node became a voter beside two silent voters

Found by a tester, which is a model. With 4 of 11 nodes paused, the two spare nodes alternated as learners.

**Cause.** A starting member waits for each silent one in turn, which outlasted the 20 s that a learner had.

**Fix.** A learner gets 20 s more for each voter that is down.

**Cost.** A learner that has failed is replaced that much later. The joins stay slow: in one run the two nodes voted 67 s and
107 s after the pause, so the tester's script, which allows 100 s, still fails.

**Test.** `VoterAvailabilityTest.LearnerGetsTimeToWaitForASilentVoter`.
