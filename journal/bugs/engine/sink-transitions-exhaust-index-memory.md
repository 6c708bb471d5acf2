# Transitions into a hot sink exhausted the memory of the edge index

Found by a tester, which is a model.

**Symptom.** 4 million states with 30% of their transitions into one sink failed in the phase `index`, on 1.5 times the estimate.

**Cause.** The index is partitioned by target, so hot targets put all of it into one partition, which was built in memory before it could spill. A
lookup of a spilled target also read all its entries at once, and the table of up to 2^20 symbol sets followed no budget. A random shape found that
third cause: 45 MB on a node of 128 MiB.

**Fix.** A partition that does not fit takes a merge sort in scratch files, and is written in blocks. Spilled targets are read in blocks. The symbol
sets get a fixed fraction of the memory.

**Tests.** `test_admitted_shapes.py` (`hot_targets`), and `EdgeIndexTest.SortsTheEntriesOfHotTargetsOnDisk`.

**Cost.** A second copy of that partition on disk during its sort.

**Disk.** The estimate counted patches and not entries, so it was too low for such rows. An upload now counts the runs of one piece in 16, and each run
beyond three for two patches adds 22 bytes. The test is `EdgeIndexTest.RunsOfHotTargetsFitTheDiskEstimate`.
