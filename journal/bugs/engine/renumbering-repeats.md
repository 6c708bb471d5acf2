# A fault repeats a whole stage of the renumbering

Open. Known from the design.

**Cause.** The renumbering commits after its sort, after the verification of the internal result, and after the restoration. The sort keeps its buckets
in memory and scratch files, the restoration assigns positions by the ranks of its epoch, and the last check draws new hash keys in each epoch.

**Not fixed.** No code was tried. Each of the three needs its own saved state, and the buckets would be one more stored copy of the input, which the disk
estimate lacks. Skipping the sort after a fault would make the block numbers depend on faults.

**Cost.** None, since there is no fix.

**Test.** `RenumberingTest.CommitsWithinEachLongStep` is an expected failure for each of the five steps.
