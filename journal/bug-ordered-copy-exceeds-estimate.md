# The ordered copy of a sorted input fills three times the estimated disk

Open. Found by a tester, which is a model. Similar rows were scattered within groups of 2^18 states. The job stalled for good in `index`.

**Cause.** The uploader's trial has consecutive rows, so it sorts them. The job's sample is spread over all groups, so it keeps the numbering, and runs on an
ordered copy with several times the patches that admission has counted.

**Tried.** Receipts can count the patches that permuted rows would have without references, so that admission requires the disk for that copy. The tester's
job then completed with a peak of 64% of the estimate. That raises the estimate for 2 billion states of `ids` in the numbering `sharded` from 6.5 to 12 GiB
on each of 400 nodes. The change awaits the integration tests.

**Test.** None.
