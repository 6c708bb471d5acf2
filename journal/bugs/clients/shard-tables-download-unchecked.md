# One flipped bit changed the downloaded state IDs or rule IDs, with exit code 0

**Found by** a reviewer who read the code, and reproduced by a tester; both are models. A proxy cleared a bit of a plane mask before the checksum of the response.

**Cause.** Those pieces had no digest, the mask lies outside the checksums of zstd, and the decoders ignored the frame that remained.

**Fix.** The check of the grouping returns a digest of each table. [Result indexes](../../read-back.md) give each piece its share, the status has the sums, and `download` compares both. The sums also expose a wrong `id_count` or `label_count`.
The decoders of stored formats and of messages reject trailing bytes. That alone is no fix: a mask with a moved bit leaves none.

A result of 0.5.0 has no digests, and its input is gone. It downloads as before, and its report lacks `downloaded_state_ids` and `downloaded_label_table`.

**Cost.** Two more index segments for each shard job.

**Tests.** `test_download_checks_the_ids_and_the_label_table`, `DecodersOrDigestsDetectAChangedPiece`, `test_running_job_of_release_0_5_0_resumes_and_gets_digests`.
