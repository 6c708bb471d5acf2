# `--accept-data-loss` could not be revoked

**Found by** a tester, which is a model, in the [fix for removals](remove-releases-needed-node.md).

**How it showed.** The operator interrupted the command and ran it again without the option. It exited with 0 at the node's next
outage, and a job was lost.

**Cause.** The option is recorded in etcd, and was only ever set.

**Fix.** Each command records whether it has the option.

**Test.** `test_node_removal.py` starts its removals with the option, and continues without it.

**Cost.** None.
