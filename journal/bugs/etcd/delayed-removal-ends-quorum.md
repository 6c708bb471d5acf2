# A delayed removal of a learner ended the quorum

Found by a tester, which is a model. The learner had become a voter, and two other nodes had stopped.

**Cause.** The coordinator logged, and then removed a member by a plan of any age.

**Fix.** A plan expires 5 s after the members were listed, and the log line comes last. Just before a removal, a majority of the
remaining voters must report a leader.

**Cost.** One round of calls for each removal. etcd has no conditional removal, so a request that is delayed after it was sent
still applies.

**Test.** `OutdatedStateTest.ExpiredDecisionRemovesNoMember`.
