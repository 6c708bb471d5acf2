# A paused upload created a deleted job again

Found by a tester, which is a model. The name was listed as `uploading` after `delete`.

**Cause.** Each part's first request created the job if the name was free.

**Fix.** That request has the job's ID once the client knows it, and then never creates a job.

**Cost.** None known.

**Test.** `test_first_request_of_an_upload_marks_only_its_own_job`.

**Remains.** The first request of an upload has no job ID, so a delayed one still creates the name.
