# Several unmounted nodes were released one at a time

**Found by** a tester, which is a model.

**How it showed.** Four nodes had restarted without their disks. Each removal exited with 0, and the parts of a job stayed `lost` after the mounts.
On seven nodes, so did a complete result.

**Cause.** A job blocked no removal if one of its segments would be lost even with the removed nodes. The other unmounted nodes made it look so.

**Fix.** A lost job blocks every removal unless it would be lost even with the fragments of all nodes that have restarted since its creation. Each holder
says in its answer to the probe whether it has. The coordinator's view cannot tell: a new process answers before it registers, and a node also registers after a lost lease.

A running node that has not restarted waits too. The repair may have copied its fragments below the mount point of another node, where the mount hides them.

**Tests.** `test_each_unmounted_node_waits_until_its_own_loss_is_accepted`. `test_audit.py` removes a node beside jobs that were lost without a restart.

**Cost.** Replaced disks look like unmounted ones. To remove a node after they have destroyed a job, delete that job or pass `--accept-data-loss`.
