# A backup from before the growth served alone

Found by a tester, which is a model. A restored node of three elected itself, and then disabled the others.

**Cause.** The start gate took the voters from the restored directory.

**Fix.** The [formation record](operator-emptied-first-node-forms-second-cluster.md) holds the latest voters, outside the data
directory. The gate also waits for those, and for seeds that `cluster add` wrote. A restored log that predates the voter with the
newest log never starts.

**Cost.** A whole machine that is rolled back, with the directory of node.toml, keeps no evidence of the growth. If that happens
to all voters of that time, they still resume alone. A one-node cluster could exclude that only by never resuming after a reboot.

**Test.** `test_backup_from_before_the_growth_waits_for_the_later_voters`, and the schedule `restore_after_growth`.
