# A repeated grouping was planned with the engine's estimate

**Found by** a reviewer, which is a model, by reading the code. No script shows it.

**Cause.** The grouping replaced the job's estimates in place, and the two places that start it again did not restore them. It could then get too few nodes, and run out of memory.

**Fix.** The grouping saves its estimates, and `JobSpecification::discard_grouping` restores them for both callers. A job that 0.5.0 has grouped has none, and keeps the engine's. Deriving them from the real
shape could exceed what admission had guessed, and stall a job whose first grouping had succeeded.

**Cost.** About 220 bytes in each job's record, with the other new fields of shard files.

**Test.** `RepeatedGroupingIsPlannedWithItsOwnDemand`.
