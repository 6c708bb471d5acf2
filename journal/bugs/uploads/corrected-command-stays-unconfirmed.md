# A mistyped file name blocks a sealed job after all its parts are confirmed

Found by a tester, which is a model. `download` exited with 2 although each part had been uploaded again.

**Cause.** The failed upload never knew its states, so its record covers all, and only one upload of the whole input confirms that.

**Fix.** An ended upload records the states that it compared. Those that ended after a record's last renewal add up.

**Cost.** etcd also stores the compared ranges.

**Test.** `test_separate_uploads_of_all_parts_confirm_a_mistyped_one`.
