# The fragments of a deleted pack counted as stored

**Found by** a tester, which is a model.

**How it showed.** Two nodes lost their packs, rebuilt only what was read, and reported `fully_redundant`.

**Cause.** The index was read once, and never compared with the files.

**Fix.** A node keeps the device, inode, size and change time of each pack. Every 3 s, and when the audit asks, it compares
them with the file. A changed pack is scanned and verified again, a missing one is dropped, and an unknown one is adopted.

**Test.** `PackDamageTest.RefreshFindsTruncatedReplacedAndDeletedPacks`,
`test_packs_deleted_on_running_nodes_are_rebuilt_without_a_read`, the schedule `loss_after_pack_damage`.

**Cost.** One `stat` for each pack every 3 s. A `chown` of the packs causes a scrub.
