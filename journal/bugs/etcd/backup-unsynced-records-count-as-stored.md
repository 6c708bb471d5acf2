# Records whose fsync had failed counted as stored after a restart

**Found by** a tester, which is a model.

**How it showed.** After failed syncs, a restart and `fully_redundant`, a power loss removed records, and a tolerated loss
destroyed the result.

**Cause.** A failed append left its records in the page cache, where the next process found and scrubbed them.

**Fix.** A failed append truncates its pack, or removes a new one. The scan of a pack syncs it and evicts its pages first,
and a start syncs the directory. The daily scrub also evicts the pages.

**Test.** `PackDamageTest.FailedAppendLeavesNoRecord` fails a write. No test of the project fails a sync, and none has a
device that fails a write after which Linux marks the pages clean.

**Cost.** A restarted node reads its packs from the device.
