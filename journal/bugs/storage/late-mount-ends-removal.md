# `cluster remove` released a node that had restarted before its disk was mounted

**Found by** a tester, which is a model, in the [fix for removals](remove-releases-needed-node.md).

**How it showed.** The only holder of a result restarted on an empty mount point during its removal. The command exited with 0, and the
result stayed `lost` after the mount.

**Cause.** A lost job blocked no removal. But `lost` can be undone, and `drained` cannot.

**Fix.** A lost job blocks the removal if a draining node has registered again since its removal began.

**Test.** `test_removal_waits_for_a_node_that_is_down_with_the_only_copy`.

**Cost.** An unmounted disk looks like a replaced one. So after such a restart, a job that is really lost must be deleted, or the command needs
`--accept-data-loss`.
