# A short outage of a minority fills the other disks (open)

**Found by** a tester, which is a model.

**How it showed.** Five nodes had 1.05 or 1.25 times the estimated disk space. Two were down for 35 s during a job, which then stayed
`stalled` with full disks although all nodes were healthy. With 1.5 times the estimate it completed.

**Cause.** Admission assumes the code of the nodes that are healthy at that time. With two of five down, each other node stores a whole
copy of a segment instead of half. The fragments of failed writes stay until the job ends, and each retry adds more.

**Fix.** None was tried, for lack of time. Admitting by the code of the largest tolerated outage would double the demand on five nodes.

**Test.** `DiskDemandTest.AcceptedJobFitsTheDisksWithoutAMinority` is expected to fail.
