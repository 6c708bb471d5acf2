# A nightly run that was interrupted in its clean-up replaced a later result

Found by a tester, which is a model. Run A had downloaded and was stopped, run B published a corrected input, and the repetition of A put the older result back.

**Cause.** The script logged `end` before its clean-up, so the repetition counted as a new run. The deletion of an undated job had the same mistake.

**Fix.** It logs `end` after its last request.

**Cost.** Such a repetition downloads the result again.

**Test.** `test_run_that_failed_in_its_clean_up_keeps_its_order`.
