# A rolled-back minority disabled the intact majority at its start (narrowed)

Found by a tester, which is a model. A cluster grew from two to five nodes, and the first two returned from old images. When the other three
started, they reported lost writes within 0.1 s, although their own members had every write.

**Cause.** Any two members without a write proved its loss if the others refused the connection. The node's own member used to listen early enough.
The [check of the leader](damaged-leader-spreads-database.md) delayed its start, and so exposed that race.

**Fix.** In its first 20 s, a node confirms no loss while the silent members are a majority of its voters. It rejects the replies that lack its writes, as before.

**Still open.** A voter that starts over 20 s before the rest of its majority is disabled until it restarts. Rejected without a trial: no time limit. After a deliberate
restore, the later voters never answer, so their nodes would neither report the loss nor name the way to accept it.

**Cost.** Such a node reports a true loss up to 20 s later.

**Test.** `test_nodes_from_before_the_growth_disable_no_majority_whose_members_start_slowly`. The test of the open case follows it, and is expected to fail.
