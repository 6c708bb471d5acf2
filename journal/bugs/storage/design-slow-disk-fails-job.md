# A slow disk drove its node beyond its memory limit, and failed a job

**Found by** a tester, which is a model.

**How it showed.** On three nodes of 256 MiB with one slow disk, an accepted job failed for memory, and the node reached 315
MiB.

**Cause.** The queue of unwritten fragments, and the inputs of reconstructions, had fixed limits of 256 and 128 MiB.

**Fix.** All queues of storage are shares of the memory limit (`memory_shares.h`). A smaller queue also fills on healthy
disks, so "full" is no longer a failure: the writer sends the fragment again while that disk makes progress. In one run of
the tester's script, the job completed and the node peaked at 183 MiB.

**Test.** `QueueLimitTest`.

**Cost.** On small nodes, more fragments are left to the repair.
