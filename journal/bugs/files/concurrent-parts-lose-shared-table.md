# Concurrent downloads that shared a table failed, and deleted it

Found by a tester, which is a model. A tenth of the commands failed, and in 2 of 400 rounds the table was gone.

**Cause.** Only the main file was locked. Each commit also moved the old table away first, so a kill lost a table that another command had written.

**Fix.** A commit locks each derived file too, in the order of the paths. A table with equal content is replaced by one rename, and is never absent.

**Tests.** `tests/integration/cli/test_table_numbering.py`: `test_concurrent_commands_share_the_path_of_a_table`,
`test_equal_table_outlasts_a_kill_of_its_next_writer`.
