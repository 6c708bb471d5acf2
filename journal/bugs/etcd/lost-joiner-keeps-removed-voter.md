# A removal never ended while a node without a member was down

Found by CI, in the schedule `failing_disks`. `cluster remove 3` said "it is still an etcd voter" for three minutes.

**Cause.** Node 0 had given up its member after a disk error, and its disk hung before it rejoined. In a small cluster it stayed a desired voter, and
a live voter is removed only when there are more voters than desired.

**Fix.** While a removed node votes, a lost node without a member is not desired. It is again once it returns.

**Cost.** The cluster has one voter fewer until then.

**Test.** `VoterAvailabilityTest.LostNodeWithoutAMemberDoesNotKeepARemovedVoter`. The schedule reaches this state only in some runs.
