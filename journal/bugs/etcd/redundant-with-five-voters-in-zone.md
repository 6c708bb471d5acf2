# `fully_redundant` is true although one zone has five of nine voters (open)

**Found by** a tester, which is a model.

**How it showed.** One of three zones was down, and its votes had moved. After `fully_redundant`, the loss of the disks of the zone with five
voters ended the quorum for good.

**Cause.** No choice of voters in two zones survives the loss of either zone. So no placement of votes can fix it.

**What changed.** `problems` names the concentration. The flag stays true, because it describes the segments: were it false, nothing would tell an
operator that the data has been made safe during a long outage. After such a loss, `cluster recover` rebuilds etcd from a remaining voter.

The flag is still false while a vote moves. That ends by itself, and a rolling restart relies on it: without it, the flag
[was true too early](../../audits/promise-audit-0.2.0.md).

**Cost.** None known.

**Test.** `VoterConcentrationTest`.
