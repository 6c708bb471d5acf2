# The scrub skipped fragments that it could not read

**Found by** a tester, which is a model.

**How it showed.** With EUCLEAN for a pack, nothing was rebuilt, and the cluster became `fully_redundant`.

**Cause.** Only ENOENT and EIO counted as damage, and the scrub dropped a fragment from its list before the read.

**Fix.** Every error but a lack of descriptors, memory or space makes the pack unreadable, and its fragments are rebuilt. A
fragment stays unverified until a read has checked it.

**Test.** `PackDamageTest.UnreadablePackOrDirectoryIsNeitherStoredNorAbsent` and `LackOfDescriptorsIsNotDamage`.

**Cost.** One bad sector has a whole pack rebuilt, up to 64 MiB.
