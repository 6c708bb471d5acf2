# A flipped version digit made a pack count as newer

**Found by** a tester, which is a model.

**How it showed.** The pack outlived its job, and `stored_bytes` omitted it.

**Cause.** No checksum covers the digit, and one odd digit decided for the pack.

**Fix.** A pack is newer only if none of its records has a known version. Kept packs count in `stored_bytes`.

**Test.** `PackDamageTest.PackIsNewerOnlyIfNoRecordHasAKnownVersion`.

**Cost.** A pack whose only record has such a flip is still kept.

**Not fixed.** A later tester, also a model, reached that case: the repair of one fragment creates a pack with one record. Treating a header
whose version-1 checksum matches as corrupt would free it. But nothing obliges a later format to change that checksum, and the existing tests
of newer packs change only the digit. The gain is one fragment, and the risk is deleting the data of a newer release, so this was not built.
`PackDamageTest.FlippedVersionOfTheOnlyRecordKeepsItsPack` expects the failure.
