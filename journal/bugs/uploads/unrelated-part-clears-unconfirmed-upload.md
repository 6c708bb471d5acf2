# A new part cleared the record of a dead upload

Found by a tester, which is a model. Old and new rows were then minimized together.

**Cause.** A new part between the first and the last state of a dead upload counted as its correction.

**What failed.** Counting only a part from the same host name and working directory left two of the tester's three variants: one loop uploads all parts.

**Fix.** No new part counts as a correction. A record ends when the same paths are uploaded to their end, or when each of its states has been compared or added since,
for which every upload now records its states. A `submit` that is refused for a gap had withdrawn a single file and kept several; it now announces their states.

**The promise.** G2 says that "one invalid part rejects all parts of its command, and the name stays usable". It does: the same command with the corrected file succeeds.
`test_corrected_part_supersedes_the_upload_that_left_its_gap` demanded more, namely that `upload stored invalid; upload corrected; submit` succeeds although `stored` was never compared.
That is the mixing itself, so it is replaced by the first two tests below.

**Cost.** If a job has parts, and an upload is killed before it has read its headers, or fails on one of several headers, then a retry from a pipe or with other paths no longer suffices.
`submit` needs `--expect-input-digest`, or a repetition of the earlier parts, and says so. Each upload leaves one more key in etcd until its job is deleted.

**Open.** An upload whose only file is refused as invalid leaves no record. `upload bad; upload good` sends the same requests whether `bad` was a damaged `good` or the replacement of a stored part,
and G2 demands that the first case works. For the same reason, the same paths count as a repetition whatever they now contain.

**Tests.** `test_corrected_part_does_not_confirm_the_stored_part_of_its_command`, `test_command_with_a_corrected_file_confirms_itself`,
`test_upload_that_never_knew_its_states_outlasts_a_new_part`, `test_submit_with_a_gap_is_unconfirmed_if_it_has_stored_states`.
`test_invalid_replacement_of_a_stored_part_is_not_forgotten` is an expected failure.
