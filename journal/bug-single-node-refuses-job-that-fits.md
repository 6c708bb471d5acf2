# One node refuses a job that needs a quarter of its disk

Open. Found by a tester, which is a model. `submit` demanded 1.59 GB for a job whose peak was 290 MiB.

**Cause.** `kMinExpansion` multiplies the estimate even where there is no parity, and the estimate now covers a renumbering.

**Fix.** None has been tried. Limiting the factor to the node count would also remove the margin of one node, which needs measuring.

**Test.** `test_one_node_needs_no_more_disk_than_each_of_three_copies` is an expected failure.
