# No node joined while the name of a dead voter was gone

- **Found by:** a tester, which is a model.
- **How it showed:** A reinstalled voter never got its vote back, so the next stop ended the quorum.
- **Cause:** etcd resolves the name of every member before it starts as a learner.
- **Fix:** While a learner waits whose name resolves, the coordinator removes the member of a dead voter whose name does not.
- **Test:** `test_reinstalled_voter_joins_although_the_name_of_a_dead_one_is_lost` in `test_host_names.py`.
- **Cost:** That voter must join anew if it returns.
