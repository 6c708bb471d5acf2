# Replaying the log exhausted the memory

Found by a tester, which is a model.

**Symptom.** A job near its least memory could not resume after an interruption.

**Cause.** A batch of the replay was at least one log segment. That has up to 8 MiB of compressed updates, whatever the batch size.

**Fix.** A batch ends after any section of a segment, which has about 16,000 updates.

**Tests.** `Skew.ReplaysALargeLogSegmentInBatches`.

**Cost.** More exchanges in a replay with small batches.
