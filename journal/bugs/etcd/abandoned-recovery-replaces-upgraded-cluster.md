# The survivor of an abandoned recovery of 0.4.0 replaced the upgraded cluster

Found by a tester, which is a model. The survivor had removed the other two nodes. They resumed without it, were upgraded, and completed a job. When it started, they joined it as removed nodes, and their jobs were gone.

**Cause.** A higher generation without a nonce continued any history. The discarded databases were no help: a drained node never compared its own, and one that had been through a recovery was deleted unread.

**Fix.** Such a generation continues no history with stored records, and the first member list of the side without the recovery includes that of the survivor. Whichever side continues,
[the other's jobs follow](../../jobs-of-other-histories.md): the upgrade records where the recoveries began, and a drained node that has exclusive jobs restores them, and is drained again.

**Test.** `test_survivor_of_an_abandoned_recovery_joins_the_upgraded_cluster`, `test_nodes_that_an_abandoned_recovery_has_removed_restore_their_job`.
