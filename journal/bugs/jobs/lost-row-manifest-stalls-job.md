# The loss of the manifest of grouped rows stalled a shard job for ever

**Found by** a reviewer who read the code, and reproduced by a tester; both are models. After one flipped bit in those 140 bytes the job stayed `stalled` with an intact input, and no `data_status`.

**Cause.** Four places classified a segment. The manifest had the retention of input, so storage never called it lost, while the audit took it for recomputable and ignored it.

**Fix.** A retention now says only when a segment is deleted. `src/node/job_segments` lists all segments of a job with their roles, for the audit, the drain and the collector. Storage, which sees one reference at a time, reports
the loss of whatever an epoch wrote. That also covers the manifests that 0.5.0 stored, which a mere change of the retention would not. A computed manifest or checkpoint that cannot be decoded counts as lost too, where it used to fail the job.
The collector skips a lost manifest of rows, and still frees the saves of a job whose mapping manifest is lost.

**Cost.** A read of lost symbol names now waits for its timeout, like one of lost input.

**Test.** `test_job_computes_any_lost_segment_again[check]`.
