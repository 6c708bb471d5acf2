# A write that arrived after the repair stored its fragment twice

**Symptom.** `WriteThatSucceedsLateKeepsOnlyItsAcknowledgedAttempt` timed out once under ASan. With 60 copies of the test on four cores, it failed in
75 of 480 runs, each time because a node used the space of two copies.

**Cause.** A restarted holder rebuilt the fragment from the one copy that an unfinished write had made, and then received the write. The index named
only the second record, and nothing freed the first before the job's end. A write that is resent after a timeout did the same.

**Fix.** An append skips a fragment that the disk has, after reading it and checking its checksums. No run of 480 failed. Freeing the earlier record
instead would make a concurrent read of it fail.

**Test.** `LateRecordTest.StoredFragmentTakesNoFurtherSpace` and `CorruptFragmentIsReplaced`.
