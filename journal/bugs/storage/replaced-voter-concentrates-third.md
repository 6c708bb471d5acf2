# One replaced voter left five voters in an adjacent third

Found by a tester, which is a model, with three interleaved zones. The loss of that third ended the quorum, and with its disks, every job.

**Cause.** The greedy choice balances zones first, which can force its last voters into occupied intervals. The only fallback was another greedy pass.

**Fix.** A local search then replaces single voters, without worsening the spread over zones or hosts, until no third has five.

**Cost.** It is a heuristic. If it finds no such set, the voters stay, and the status is silent while all nodes are healthy.

**Test.** `VoterSelectionTest.ReplacementsSurviveAnyAdjacentThirdWithInterleavedZones` restarts each initial voter of 160 layouts.
