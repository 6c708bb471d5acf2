# One unreadable pack stopped all repair and deletion on its node

**Found by** a tester, which is a model.

**How it showed.** With EACCES for one pack, no node became `fully_redundant`, and the packs of later jobs stayed.

**Cause.** The error ended each listing of the fragments, and each deletion.

**Fix.** Errors are handled for each pack. An unreadable one does not count, is still served if possible, and is retried at
doubling intervals. Failed deletions are repeated.

**Test.** `PackDamageTest.UnreadablePackStopsNeitherRepairNorDeletion`.

**Cost.** The pack takes space until its job is deleted.
