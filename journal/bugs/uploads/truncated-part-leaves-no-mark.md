# A contradicting part beside a truncated one left no mark

Found by a tester, which is a model. The name returned the old result.

**Cause.** An input that was invalid before its first segment counted as no upload.

**Fix.** That holds only for a single file. With several, the upload stays unconfirmed.

**Cost.** One invalid file among several leaves the job unconfirmed even if the others match it.

**Test.** `test_invalid_part_does_not_hide_a_contradicting_one`.
