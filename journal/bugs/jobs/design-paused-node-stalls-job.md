# A paused node filled the memory of a healthy one

**Found by** a tester, which is a model.

**How it showed.** A node was paused during an upload. The uploading node ran out of memory five times, and the job stalled.

**Cause.** A writer queued up to 128 MiB for each silent holder.

**Fix.** The fragments that outlive their writes have one share of the memory limit, of which a holder gets at most half.
Beyond that, a write waits up to 100 ms for the holder, and then leaves it to the repair.

**Test.** `QueueLimitTest.SilentHolderIsSentOnlyAShareOfTheMemoryLimit`.

**Cost.** A slow holder delays some writes by 100 ms.
