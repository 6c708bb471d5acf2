# A result that was decompressed onto another took its labels or symbol names

Found by a tester, which is a model. Reading it exited with 0.

**Cause.** A reader compared the companions of two siblings only for names, and only if the other sibling was absent and its table newer.

**Fix.** If a file has changed since its companion, and a sibling is absent or has its content, differing companions are an error. The cost is a false error after `touch` or a copy in such a directory. Another tester showed that `mv`, `cp` and `chmod` of the companion defeat the check. The [sibling record](../../sibling-record.md) has replaced it.

**Test.** `test_result_that_was_decompressed_onto_another_keeps_its_companions`.
