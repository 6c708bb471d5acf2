# revision did not rise when parts finished or an input was refused

Found by a tester, which is a model. `/wait` took its whole timeout.

**Cause.** It covered only the job's record and progress.

**Fix.** It also covers refusals, the activity of an upload, each change of `data_status`, and for a queued job each change of the queue.
`unconfirmed_upload` has its own, so that a repeated upload leaves the status equal.

**Cost.** `/wait` reads etcd twice a second for any job, not only for a running one.

**Tests.** `test_revision_rises_when_a_part_is_finished`; `test_node_records_a_refusal_without_a_report`;
`test_concurrent_submissions_have_distinct_queue_positions`.
