# A flipped version digit made a pack count as newer

**Found by** a tester, which is a model.

**How it showed.** The pack outlived its job, and `stored_bytes` omitted it.

**Cause.** No checksum covers the digit, and one odd digit decided for the pack.

**Fix.** A pack is newer only if none of its records has a known version. Kept packs count in `stored_bytes`.

**Test.** `PackDamageTest.PackIsNewerOnlyIfNoRecordHasAKnownVersion`.

**Cost.** A pack whose only record has such a flip is still kept.
