# Repair could take the space for an unforeseen renumbering

Found by a model that read the code. No cluster has shown it.

**Cause.** Admission requires `storage_bytes` and `extra_storage_bytes`, but repair left only the first free. Parity that it adds during an outage stays, so a
queued job that then renumbers could find the disks full although all nodes have returned.

**Fix.** The job's record has both figures, and `estimate_job_reserve` uses the rule of admission. A job of an earlier release has no extra figure.

**Rejected.** Scratch files still leave only `storage_bytes` free. They are written after the renumbering, so its space would count twice.

**Cost.** On disks near the estimate, added parity and takeovers wait more often for the accepted jobs to end. A node still rebuilds its own fragments.

**Test.** `AdmissionTest.RepairLeavesFreeTheExtraStorageOfAnyAcceptedJob`, which checks the figure only.
