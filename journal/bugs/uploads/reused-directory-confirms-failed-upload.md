# Other files in the same directory confirmed a failed upload

- **Found by:** a tester, which is a model.
- **How it showed:** A name had a stale part 0. An upload of `staging/` with the new part 0 and a truncated part 1 failed. The next batch in that directory had parts 1 and 2, and the job completed with the stale part.
- **Cause:** An upload that does not know its states is identified by its paths, and a directory counted as one path. So did a pipe such as `/dev/fd/63`.
- **Fix:** A directory counts with the paths of its visible entries that have the extension of an input or none, and a pipe identifies nothing.
- **What failed:** The first version counted all entries, so removing a stray file blocked the job, and it let an empty directory return a sealed job's old result. A second tester found both. A third showed the old result for an uploading job too, so an empty directory always leaves its mark.
- **Remains:** Parts with other extensions are not told apart. Other parts under the same file names look exactly like corrected files, which must be accepted.
- **Tests:** `test_other_files_in_the_same_directory_do_not_confirm_a_failed_upload`, which failed on the old program, `test_upload_of_a_corrected_directory_can_be_repeated` and `test_failed_upload_of_an_empty_directory_blocks_the_result`.
- **Cost:** If a part is added, also to an empty directory, or removed before the repetition, `submit` needs the digest or the earlier parts again.
