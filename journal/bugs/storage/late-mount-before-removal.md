# `cluster remove` released a node that had restarted without its disk just before

**Found by** a tester, which is a model, as the [late mount during a removal](late-mount-ends-removal.md) in the other order.

**How it showed.** The command exited with 0, and the result stayed `lost` after the mount.

**Cause.** A lost job blocked a removal only if the node had restarted since the command.

**Fix.** It also does if the fragments of the draining nodes would restore the job, and the node has started since the job was created and since an
operator last accepted a loss. Blocking on every lost job is simpler, but a job that is lost on other nodes would then hold up each later removal.
A first version counted only the fragments that were written to the node. Another tester lost a result that an earlier removal had moved there.

**Test.** `test_removal_waits_for_a_node_that_restarted_without_its_disk`.

**Cost.** To remove a node whose disk was really replaced, and whose loss destroyed a job, delete that job or pass `--accept-data-loss`.
