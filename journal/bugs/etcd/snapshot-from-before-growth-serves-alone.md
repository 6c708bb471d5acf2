# A snapshot of a data disk from before the growth passed the start gate

Found by a tester, which is a model. One of four voters elected itself, and accepted a job that was then lost.

**Cause.** The gate counted quorums of the newest member list, but a member starts with its own. The rule against that covered only copies.

**Fix.** No uncertain member starts if it lacks two of the present voters, or all that have the most complete log.

**Cost.** Such a voter joins only once the others have a quorum, or after `cluster resume`.

**Test.** `StartGateTest.MemberFromBeforeTheGrowthNeverStarts`.
