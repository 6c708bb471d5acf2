# An upload of the whole input did not replace lost small parts

Found by a tester, which is a model. Small parts of separate commands were lost. A `submit` with all files exited with 1, and so did an upload of just the states that its error named.

**Cause.** Only a part of the same range replaces a record. The client grouped the files anew, and never put its first file into a group.

**Fix.** The check of an upload returns the ranges of the unreadable records. The client begins and ends its groups there, also with its first file.

**Cost.** None without a loss. One command must still have all files of a lost group, because the hashes of its members may be lost too.

**Test.** `test_lost_small_parts_are_replaced_by_commands_with_other_files`.
