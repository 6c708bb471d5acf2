# On a full disk, superseded records used up the room for deletions

Suspected by a reviewer, which is a model, and then reproduced. After about 2 MiB of changes on a full disk, every request got 503, including the deletions that would have freed it.

**Cause.** All changes were appended to the reserved space, and the rewrite that drops the superseded ones needed free space.

**Fix.** The empty file `reserve` holds the blocks for one rewrite. A failed append releases them and rewrites the file, which frees the old one.

**Cost.** The records take twice the disk space. Another program can still take the released blocks in the moment of the rewrite.

**Test.** `test_superseded_records_leave_room_for_deletions_on_a_full_disk`.
