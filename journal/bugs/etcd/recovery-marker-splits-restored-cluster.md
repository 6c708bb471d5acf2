# A restore after an unfinished recovery started two etcd clusters

Found by a tester, which is a model. Jobs that the larger one accepted were lost.

**Cause.** The request was a file in `run/`, which a restore leaves alone.

**Fix.** The request is two files, one of them in the etcd directory. That one alone would come back with a backup.

**Cost.** One more file in the etcd directory during a recovery.

**Test.** `test_restore_cancels_an_unfinished_recovery`.

A restore that keeps other files, as `rsync --archive` does, kept both. So a request also ends when the log becomes older than it. The test has that variant.
