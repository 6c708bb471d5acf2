# A removed learner became a voter after `cluster remove` had returned

**Symptom.** Under load, `test_removed_node_can_stop_as_soon_as_the_command_returns` lost the quorum: a node was removed under a second after its start, and stopped.

**Cause.** The command waits until the node is drained and is no recorded voter. A learner is neither recorded nor removed at once, and promotes itself. The quorum of two then needed it.

**Fix.** A node is not drained while etcd has a member of it that the voter record lacks, and a removed node does not promote its learner. The command reads the drain before the voters.
