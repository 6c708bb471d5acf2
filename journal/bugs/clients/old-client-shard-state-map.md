# A client of 0.4.0 downloaded the state map of a shard job without its IDs

**Found by** a tester, which is a model. The download exited with 0, and the map had one number for each internal state.

**Cause.** That client failed only on the job's tables, and a job of shard files without byte classes has none.

**Fix.** A node refuses the rows and the state map of such a job to a request without `piece_version` 2, and names the release to install.

**Cost.** That client cannot download the rows alone either. Their labels mean nothing without the table.

**Test.** `test_client_without_a_piece_version_gets_no_result_of_shard_files`.
