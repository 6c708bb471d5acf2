# One damaged inode kept a node in a crash loop

**Found by** a tester, which is a model.

**How it showed.** The node exited at each start with "cannot get file size".

**Cause.** The constructor of `FragmentDisk` let the error of a `stat` escape.

**Fix.** It reads only the names. A failed `stat` makes that one pack [unreadable](unreadable-pack.md).

**Test.** `PackDamageTest.UnreadablePackOrDirectoryIsNeitherStoredNorAbsent`.

**Cost.** None.
