# A running node overwrote the records of a disk that was mounted late

Found by a tester, which is a model, before the release. Two of three nodes started without their disks, and the operator accepted the loss.
The disks were then mounted under the running nodes. Both logged `records_damaged`, and replaced the only two records of a complete job.

**Cause.** The node reached all its files by their paths, and exited only up to 1.5 s after a replacement. The new repair of a damaged record
file took the disk's file for damage. In that time 0.5.0 could already change packs, markers, state files and the files of etcd.

**Fix.** At its start, a node opens its data and runtime directories, and from then on uses paths through those descriptors (`pin_directory`).
etcd runs in the pinned data directory, with a relative `--data-dir`. Logs and errors show the configured names.
The node also exits if another runtime directory appears, because its lock is in the earlier one.

**Rejected.** A check before each write, or an exit without delay, leaves a window, and does not cover etcd. `openat` in every module
would need a replacement for each use of `std::filesystem`, and the next new file could forget it.

**Cost.** One more link in each path lookup; not measured. A script in `etcd_binary` must keep its working directory.
The formation record beside `node.toml` is still written by its path.

**Test.** `test_node_changes_nothing_in_directories_that_replace_its_own`, and `AtomicFileTest.StaysInAPinnedDirectoryThatIsReplacedBeforeTheCommit`.
