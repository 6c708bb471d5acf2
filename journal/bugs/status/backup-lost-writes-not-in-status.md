# The status blamed the connection for lost writes

Found by a tester, which is a model. After a restore from hot backups, all nodes disabled themselves.

**Cause.** That state was in no node's report.

**Fix.** `problems` names such nodes, the revisions and the remedy, and also voters whose member has had no vote for 10 s.
docs/reference/operations.md has the steps of a backup.

**Cost.** A status waits up to 0.5 s for nodes that are down.

**Test.** `test_documented_backup_restores_the_cluster` and `test_status_names_a_voter_whose_member_cannot_start`.
