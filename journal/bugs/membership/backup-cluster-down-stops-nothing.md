# `cluster down` succeeded without stopping anything

Found by a tester, which is a model. The nodes ran on real machines.

**Cause.** A missing lock file counted as a stopped node.

**Fix.** The command exits with 2, and names the nodes without a lock file that belong on another host or still answer.

**Cost.** None.

**Test.** The tests `test_down_fails_*`.
