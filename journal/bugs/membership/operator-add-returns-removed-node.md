# `cluster add` returned a removed node

Found by a tester, which is a model. After a `cluster remove` that had timed out, `cluster add` with the same address exited with 0, and named the directory of the removed node, which never joins.

**Cause.** Only a removal that returns renames the directory, and `add` took any directory with that address for an interrupted addition.

**Fix.** `add` exits with 2, and asks to repeat the removal.

**Test.** `test_removal_outlasts_a_rebuild`.
