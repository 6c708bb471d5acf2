# A submit exited with 2 although it had sealed the job

Found by a tester, which is a model. It raced an upload with other tables, which arrived just after the seal.

**Cause.** A node repeats a request whose answer is older than the job's publication. The repetition met the mark of the refused upload, and its refusal replaced the first answer.

**Fix.** After an accepted submission, the node repeats only the reading of the status, unless etcd has lost the seal.

**Cost.** None.

**Test.** `test_submit_that_races_refused_uploads_succeeds_if_it_seals_the_job`.
