# A refusal by a deleted job was recorded on the next job of that name

Found by a tester, which is a model. The new job completed, but `download` exited with 2.

**Cause.** The client looked up the job's ID only when it reported the refusal.

**Fix.** The node records the refusal, conditional on the ID of the job that it compared. The client reports other failures with the ID that
it learned first.

**Cost.** None known.

**Test.** `test_first_request_of_an_upload_marks_only_its_own_job`; `test_node_records_a_refusal_without_a_report`.
