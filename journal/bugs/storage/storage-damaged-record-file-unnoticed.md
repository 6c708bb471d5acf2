# A running node never noticed a damaged record file, and `cluster recover` then dropped a job

Found by a tester, which is a model. The record files of two of three nodes were deleted in turn, and the cluster stayed `fully_redundant`. After a power failure,
`cluster recover` exited with 0, and a complete job was gone.

**Cause.** The file was checked only at the start. And if no member was silent, a rebuild accepted any number of members without records.

**Fix.** Before each reply, the store compares the file's inode, size and change time with those of its last write, and a scrub reads it from the device each 30 s.
A damaged file is written again from memory. A rebuild needs `--accept-data-loss` if members without records are a majority, alone or with restored ones. Restored ones alone do not count,
because the restore of a cluster must resume by itself. A second tester had the same loss with two disks that were not yet mounted.

**Cost.** Two `stat` calls for each publication, and one read of the file each 30 s. `cluster recover` needs the option where it did not before.

**Test.** `StoreRewritesAFileThatIsDamagedWhileItRuns`, `test_running_nodes_rewrite_their_damaged_record_files`, `test_one_store_suffices_beside_emptied_nodes`.
