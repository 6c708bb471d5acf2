# A node that could not become a voter raised no alert

Found by a tester, which is a model. Its etcd port was taken. The status only said that a vote was moving.

**Cause.** The metric covered storage alone, and the status asked only current voters for their reports.

**Fix.** Both cover the desired voters.

**Cost.** None known.

**Test.** `test_missing_vote_is_in_the_status_and_the_metrics`.
