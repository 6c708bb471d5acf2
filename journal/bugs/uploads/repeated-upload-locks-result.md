# Repeating an upload made a complete result impossible to download

Found by a tester, which is a model. A script ran `create`, `upload` and `submit --byte-classes`, and then again. The second `upload` exited with 2, and from then on so did every `submit`, `wait` and `download`.

**Cause.** A whole input without tables counted as another input, although the tables had come after it. That set `is_digest_ambiguous`, which nothing overrode.
The same happened to a job without `create` whose tables came with one of its parts.

**Fix.** A whole input contradicts the job's tables only if those came with a whole input too, and never for a created job. An ambiguous job accepts a command with its ID and its digest,
also if an earlier release has marked it. See [job-tables.md](../../job-tables.md).

**Cost.** One read of etcd for a whole upload that lacks the job's tables.

**Test.** `test_script_that_submits_byte_classes_can_be_repeated`, `test_whole_upload_can_be_repeated_after_a_part_has_brought_tables`,
`test_job_that_release_0_5_0_has_locked_downloads`, `test_commands_agree_with_the_model`.
