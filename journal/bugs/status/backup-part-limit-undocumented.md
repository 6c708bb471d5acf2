# An undocumented limit of 65,536 parts refused an input after much of it was stored

Found by a tester, which is a model. The job could never be completed.

**Cause.** Only the node checked it, when the parts were finished.

**Fix.** docs/reference/formats.md states it. The client checks its runs of adjacent parts and the stored count before it reads a row, and then counts
each part as it begins, since only compression shows which parts merge. The limit itself stays.

**Cost.** None known.

**Test.** `test_too_many_parts_are_refused_before_any_is_sent`.
