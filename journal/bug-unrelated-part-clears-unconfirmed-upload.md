# Another machine's new part cleared the record of a dead upload

Found by a tester, which is a model. Old and new rows were then minimized together.

**Cause.** Any new part between the first and the last state of a dead upload counted as its repetition.

**Fix.** That holds only for an upload that had new states, or never knew its states. The latter case stays open: a killed `upload JOB -` and its repetition on another machine look exactly like it, and refusing those would block an ordinary retry.

**Test.** `test_interleaved_parts_are_confirmed_only_by_their_own_repetition`. `test_upload_that_never_knew_its_states_outlasts_a_new_part` is an expected failure.
