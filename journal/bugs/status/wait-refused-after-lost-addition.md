# `cluster wait` timed out on a cluster that had lost an addition

A regression of [the check of the members](ready-without-member-majority.md), in unreleased code.

**Cause.** The command's new request for the jobs named the last added node, and a cluster that lacks that addition refuses such requests. But the operator waits for that cluster, to give the addition up with `cluster remove`.

**Fix.** The requests of `cluster wait` name no added node.

**Cost.** It succeeds although that cluster refuses the jobs of a current `client.toml`, as it did before.

**Test.** `test_lost_addition_blocks_jobs_until_the_operator_accepts_the_loss`.
