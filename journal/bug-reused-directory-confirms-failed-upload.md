# Other files in the same directory confirmed a failed upload

- **Found by:** a tester, which is a model.
- **How it showed:** A name had a stale part 0. An upload of `staging/` with the new part 0 and a truncated part 1 failed. The next batch in that directory had parts 1 and 2, and the job completed with the stale part.
- **Cause:** An upload that does not know its states is identified by its paths, and a directory counted as one path. So did a pipe such as `/dev/fd/63`.
- **Fix:** A directory counts as the paths of its entries, and a pipe identifies nothing. An empty directory has no rows to compare, so it leaves no mark.
- **Remains:** Other parts under the same file names look exactly like corrected files, which must be accepted.
- **Tests:** `test_other_files_in_the_same_directory_do_not_confirm_a_failed_upload`, which failed on the old program, and `test_upload_of_a_directory_that_is_still_empty_can_be_repeated`.
- **Cost:** If a file is added or removed before the repetition, `submit` needs the digest or the earlier parts again.
