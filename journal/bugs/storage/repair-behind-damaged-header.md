# A repair was appended behind a damaged header

**Found by** a tester, which is a model.

**How it showed.** Each of three nodes repaired one damaged block. After a restart of all, the result was lost.

**Cause.** A running node never read a header again, appended to the damaged pack, and at its next start stopped at the first
bad header.

**Fix.** The scan of a pack searches for the next intact header. A read from the start of a fragment, and so the scrub,
checks the header. Any fault closes a pack for appends, and has its other records verified at once.

**Test.** `PackDamageTest.RecoversTheRecordsBehindAnyDamagedHeaderByte` and `DamagedHeaderIsFoundByAReadAndClosesItsPack`.

**Cost.** One more `pread` of 64 bytes for such a read.
