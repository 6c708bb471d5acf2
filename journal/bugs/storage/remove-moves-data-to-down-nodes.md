# `cluster remove` gave a node's slots to nodes that were down

**Found by** a tester, which is a model.

**How it showed.** With 6 of 18 nodes down, four removals each returned within seconds, and the result was lost.

**Cause.** The placement knows no health until the repair delay has passed, only a holder repairs its own slots, and only
healthy nodes were asked.

**Fix.** The survey of [the other removal bug](remove-releases-needed-node.md) counts only fragments on running
members. So that the command does not wait for 30 minutes, nodes that are down lose their slots after 10 s while a removal is
pending. Up to 10 members that needs no healthy majority, because dead machines are removed one by one after `cluster
recover`.

**Test.** `test_removal_beside_dead_nodes_rebuilds_on_running_ones`,
`RedundancyTest.FragmentsAreNotRelocatedWhileTheirNewHolderIsSilent`, the schedule `loss_after_removal`.

**Cost.** A node that reboots during another's removal has its fragments rebuilt elsewhere.
