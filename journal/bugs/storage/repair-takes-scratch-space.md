# A takeover used the scratch space of an accepted job

**Found by** a tester, which is a model.

**How it showed.** A job that needs scratch files was queued during a long outage. A survivor took over fragments until only the job's own fragments fit.
The job then stalled for its scratch disk, while the repair waited for the job.

**Cause.** Admission counted `scratch_bytes`, but the job's record did not keep the figure, so the reserve omitted it. The reserve also ignored a change of the healthy nodes.

**Fix.** The record has an optional `scratch_bytes`, as admission counted it. The reserve adds a healthy node's share, and follows the number of healthy nodes.
A job of an earlier release has no such figure.

**Not covered.** The larger scratch files of an unforeseen renumbering. The record does not keep that figure.

**Test.** `AdmissionTest.RepairLeavesFreeTheScratchFilesOfAnAcceptedJob`, which checks the figure only. The tester's script has three nodes, where
[no takeover needs space any more](long-outage-fills-disks.md), so no cluster has shown the effect of this fix by itself.

**Cost.** Takeovers wait more often for accepted jobs that do not fit in memory.
