# No node joined after a recovery from a node that was being removed

Found by a tester, which is a model. The added node stayed `never-started`.

**Cause.** Its seeds omitted removed nodes, and so the only voter.

**Fix.** A node is a seed while it votes.

**Cost.** None known.

**Test.** `test_added_node_finds_a_survivor_that_is_being_removed`.
