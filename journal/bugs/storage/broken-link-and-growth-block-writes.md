# One broken link of the lowest node blocked all writes after a growth

**Found by** a tester, which is a model.

**How it showed.** Node 0 could not reach the coordinator. After a `cluster add`, no node stored any segment.

**Cause.** Only the running node with the lowest ID extended the placement log, which takes a recent publication. Writes wait until the log has all running nodes.

**Fix.** Any node writes a change that has been due for long enough: the second after 3 s, the next two after 6 s, and so on. The compare-and-swap already made several writers safe.

**Cost.** None while the lowest node works.

**Test.** `PlacementChangeTest.NextNodesWriteWhatTheLowestCannot`, and `are_writes_accepted_after_growth_beside_broken_link` in `test_quorum_issues.py`.
