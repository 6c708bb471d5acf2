# An image from between an addition and its first start accepts jobs

Open. Found by a tester, which is a model. One node returned alone from such an image, accepted a job from the current `client.toml`, and lost it when the two added nodes returned.

**Cause.** `added_node` proves the addition, which that image knows, and not the join.

**No fix is possible** within the promises. The node and the client have the same files and receive the same messages as in a cluster whose added nodes never started,
and that cluster must accept jobs. This extends [the earlier case](rollback-before-growth-serves-alone.md).

**Test.** `test_image_from_before_the_start_of_the_added_nodes_accepts_no_job` is an expected failure.
