# A reinstalled later node disabled the check of `added_node`

Found by a tester, which is a model. A cluster grew from one to five nodes. Node 0 returned from its old image, and refused jobs. Then node 4 was
reinstalled and started, while the others were down. Node 0 accepted a job, which was lost when they returned.

**Cause.** Node 4 registered although etcd had no record of its addition. That made its ID known, which is all that the [check](rollback-guard-bypassed.md) asks.

**Fix.** An added node that etcd does not know, and that has no etcd log, registers only when every other such node among its seeds answers that it has no log either.
`cluster remove ID --accept-data-loss` makes a silent one known. A node with a log is exempt: it reports lost writes until the operator accepts them, and two such nodes would wait for each other.

**Rejected without a trial.** Never registering an unknown ID. After a reinstall of all machines, a restore or a recovery, each later node would have to be removed and added again.

**Cost.** After those procedures, a later node without a log waits for unknown nodes that are down, and logs their IDs. If the later voters return instead, the waiting node is disabled
like the old ones, and must be restarted as its message says. The seeds are as recent as the node's installation, and a later node that they omit is not waited for.

**Test.** `test_reinstalled_later_node_does_not_make_an_earlier_history_accept_jobs`.

**A regression of this fix.** A second tester showed that a later node waited for good for a seed that the lost history had removed: `cluster remove` knew neither its ID nor its directory.
It now accepts every ID up to `added_node`, because IDs are consecutive. `test_later_node_that_was_removed_can_be_discarded_after_a_rollback` failed before that.
