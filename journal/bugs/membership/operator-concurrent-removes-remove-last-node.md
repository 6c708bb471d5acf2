# Concurrent removals removed the last node

Found by a tester, which is a model. Each command relied on the node that the other removed.

**Cause.** The check for another healthy node was not part of the transaction.

**Fix.** A removal holds the directory's lock, and is conditional on no other removal since its check.

**Cost.** None.

**Test.** `test_concurrent_removals_leave_a_node`.
