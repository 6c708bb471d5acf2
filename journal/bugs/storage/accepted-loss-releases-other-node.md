# `--accept-data-loss` for one node released another, unmounted one

**Found by** a tester, which is a model.

**How it showed.** After an empty, dead node was removed with the option, a removal without it released the node whose unmounted disk had the only copy of a result.

**Cause.** Restarts before the last accepted loss were ignored. That kept the successor of a lost node from being taken for unmounted, but applied to all nodes.

**Fix.** An accepted loss only marks its own node as drained. The successor is told apart by its registration: a first start is no restart.
See [the rule](unmounted-nodes-removed-in-turn.md).

**Tests.** `test_each_unmounted_node_waits_until_its_own_loss_is_accepted`, and `test_accepted_loss_ends_a_removal_and_blocks_no_other` for the successor.

**Cost.** Once the successor restarts, the lost job blocks removals until it is deleted.
