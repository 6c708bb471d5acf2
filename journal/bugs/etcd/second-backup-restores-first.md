# After a second backup, the documented restore returned the first

Found by a tester, which is a model. A job from between the backups was missing.

**Cause.** `cp --archive data BACKUP` copies into a directory that exists.

**Fix.** The documented command creates the directory, and so fails if it exists.

**Test.** `test_documented_backup_restores_the_cluster` now runs the commands from the document.
