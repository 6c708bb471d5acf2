# With two voters, the upgrade never restored the survivor's jobs

Found by a tester, which is a model. After a recovery of 0.3.0 they stayed `uploading`, and the status advised deleting their fragments.

**Cause.** Two members that differ give no verdict, so neither database was discarded, and the rescue reads only a discarded one.

**Fix.** The upgrade [ends with a rebuild](../../jobs-of-other-histories.md), which discards all databases. That also gives a fork another cluster ID before it meets the later voters, so their logs cannot merge.

One of four runs of the new test then stalled. With a third node among the desired voters, the two members contradicted each other's reads, so no record was ever stored. In an upgrade, one of two voters now suffices, even if the diverged record of the voters still names three.

**Cost.** One rebuild in an upgrade from 0.4.0 or earlier.

**Test.** `test_two_voters_that_differ_lose_no_job_in_the_upgrade`, `test_fork_that_has_run_with_the_old_release_meets_the_running_later_voters`.
