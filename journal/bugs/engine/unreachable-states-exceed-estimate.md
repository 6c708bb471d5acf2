# Unreachable states made the search of trees exceed the estimate

Found in release 0.5.0 by a tester, which is a model.

**Symptom.** A counter of 11 million states, followed by an unreachable copy of each, stalled in `searching the trees` on the memory that `estimate` reports.

**Cause.** A state without predecessors counted as hot, and so became the parent of the counter's next state. Each copy was then the root of a tree, and a rank
looked up all its roots at once.

**Fix.** A state without predecessors is the last choice as a parent. Other inputs can have as many trees, so roots are also looked up in batches of an eighth to a
quarter of a rank's states, and the edges and offers between trees have the same bound. See [the graph of trees](../../tree-graph.md).

**Tests.** `ReachabilityTest.SearchesACounterBesideUnreachableCopiesOfItsStates`, and `test_job_with_unreachable_states_completes_on_the_least_memory`, which was expected to fail before.

**Cost.** Two exchanges for each batch, and only if the graph of trees is too large to copy. The start is now always the root of a region's tree. That and the new choice of
parents can change the block numbers of an input, but not its result.
