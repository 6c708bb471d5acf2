# After a rebuild, a node with a read-only disk never served its fragments again

**Found by** a tester, which is a model.

**How it showed.** An ext4 error made one of three disks read-only, and etcd was rebuilt. When the other two lost their packs, the result stayed `unreachable`.

**Cause.** A node restarted its services for a rebuilt etcd only once it had saved its state file. After that restart, the failed syncs of its directory and packs would also have hidden its fragments.

**Fix.** While the data directory is read-only, the state is kept in memory, across the restart of the services. Such a node stores no record and runs no etcd member, so no majority depends on what it forgets.
A sync that fails for a read-only file system hides no fragment; the probe of the disk keeps those from counting as stored.

A first attempt kept the state in the runtime directory, which can be on the same disk.

**Cost.** None on a writable disk.

**What remains.** A new process does not start if its runtime directory is read-only too.

**Test.** `is_read_only_disk_readable_after_rebuild` in `test_quorum_issues.py`.
