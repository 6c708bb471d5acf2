# After a recovery from a killed voter, new members had another history

Found by a tester, which is a model. Their revisions differed from the survivor's, and the cluster never settled.

**Cause.** etcd does not flush a new commit index by itself. `--force-new-cluster` drops the entries after the recorded one, although
the survivor's database has applied them, and new members replay the shortened log.

**Fix.** The node first appends a record to the log that commits all its entries.

**Cost.** dfamin writes one record in etcd's log format. Writes whose outcome was unknown take effect.

**Test.** `test_new_members_agree_with_a_survivor_that_was_killed_after_a_write`.
