# A mistyped file name blocks a sealed job after all its parts are confirmed

Found by a tester, which is a model. `download` exited with 2 although each part had been uploaded again.

**Cause.** The failed upload never knew its states, so its record covers all, and only one upload of the whole input confirms that.

**Not fixed.** It was found too late to make confirmations add up. The error now names the upload of the whole input;
`--expect-input-digest` works too.

**Test.** `test_separate_uploads_of_all_parts_confirm_a_mistyped_one` is an expected failure.
