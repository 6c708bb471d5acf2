# Another machine's new part cleared the record of a dead upload

Found by a tester, which is a model. Old and new rows were then minimized together.

**Cause.** Any new part between the first and the last state of a dead upload counted as its correction.

**Fix.** That holds only for an upload that had new states or never knew its states, and only for a part from the same host name and working directory.

**Cost.** If such an upload is corrected from elsewhere, `submit` needs `--expect-input-digest`, or a repetition of the stored parts that the dead upload may have had.

**Open.** Two of the tester's three variants run both uploads in one directory, and still fail. There, `upload bad; upload part-1` sends the same requests whether `bad`
was meant as part 1 or as a new part 0, and the documents promise that the first case leaves the name usable. No rule tells the two apart.

**Tests.** `test_new_part_from_another_source_supersedes_no_upload`, `test_interleaved_parts_are_confirmed_only_by_their_own_repetition`.
`test_upload_that_never_knew_its_states_outlasts_a_new_part` is an expected failure.
