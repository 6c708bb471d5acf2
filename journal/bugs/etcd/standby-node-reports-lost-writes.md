# A node that ran 0.3.0 after a recovery reports lost writes

Open. Found by a tester, which is a model. The false alarm comes when that node is upgraded.

**Cause.** By the code, 0.3.0 saves a revision without its generation.

**Fix.** None has been tried. One was considered: ignoring a saved revision of 0.3.0 that a recovery seems to have discarded. A node that really saw
discarded writes has the same file, and its report keeps the data of the lost jobs. The false alarm deletes nothing, so the guard stays.

**Cost.** None, since there is no fix.

**Test.** `test_node_that_was_on_standby_after_a_recovery_reports_no_lost_writes`, expected to fail.
