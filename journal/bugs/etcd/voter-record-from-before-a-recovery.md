# Nodes that joined an abandoned recovery refused its etcd for good

**Found by** a fixer, which is a model, in 1 of 10 runs of `test_side_of_an_abandoned_recovery_that_the_operator_discards_loses_no_job[majority]`.

**How it showed.** After the documented step for the discarded side, its nodes logged `the member does not show the history that this node has seen`, and never joined.

**Cause.** The survivor had stopped before release 0.4.0 rewrote its record of the voters. The other nodes saved that record's revision, which is from before
the recovery, together with the recovery's generation. A node with such a revision must not follow the recovery, so they refused the etcd that they had read it from.

**Fix.** A node adopts no voter record whose revision would make it refuse the record's own etcd.

**Cost.** None.

**Test.** `VoterDiscoveryTest.IgnoresAVoterRecordFromBeforeTheRecoveryOfAnEarlierRelease`. No test on real processes forces this order of events.
