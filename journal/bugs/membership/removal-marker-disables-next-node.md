# A machine that was removed and added again refused all requests

Found by a tester, which is a model. The status showed it as healthy. A restore from before a removal had the same effect.

**Cause.** The marker of the removal named only the cluster, and was never deleted.

**Fix.** It names the node, which deletes it when etcd shows it as a member.

**Cost.** None known.

**Test.** `test_removed_machine_serves_again`.
