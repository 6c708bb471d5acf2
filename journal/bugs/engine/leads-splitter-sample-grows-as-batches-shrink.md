# The sort of the renumbering needed more memory with smaller batches

Found by a tester, which is a model.

**Symptom.** 4.3 million states with 512 symbols failed in "sampling splitters" after a first recovery for memory.

**Cause.** There was a bucket for each batch, and rank 0 expanded a sample of at least 8 rows for each bucket. Each of the many tiny pieces also had
its own allocations.

**Fix.** A rank has only as many buckets as their sample fits a batch, and at least one. Pieces share blocks of 16 KiB in a `PieceQueue`, which can
spill. So do the sample and the sorted rows. A bucket or sample of over two batches takes a merge sort, which also keeps `sort_rows` below its limit
of rows, an unreproduced lead.

**Tests.** `RowSortTest` bounds the expanded rows, and compares with a sort of one set.

**Cost.** The sorted rows are encoded and decoded once more.
