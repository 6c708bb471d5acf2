# With a full placement log, a rebuild made every result unreadable

Found by a tester, which is a model.

**Cause.** The log grew until etcd refused its write. The nodes read only the published copy, which a rebuilt etcd lacks, and whose write is slightly larger.

**Fix.** The log stays 64 KiB below the limit of a request. Releases up to 0.5.0 had a limit of 1.5 MiB, so their logs fit.

**Cost.** The log is full 3% earlier.

**Test.** `PlacementLogStaysBelowTheLimitOfARequest`.
