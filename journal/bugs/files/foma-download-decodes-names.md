# download for foma turned the symbol @_SPACE_@ into a space

Found by a tester, which is a model. In that dialect it is an ordinary name.

**Cause.** The stored names did not say whether they have escapes.

**Fix.** They do. An input directory also skips a job's table, which made a repeated `upload JOB .` fail.

**Cost.** One more byte in the stored names.

**Tests.** `test_download_for_foma_decodes_only_escaped_names`; `test_upload_of_the_working_directory_can_be_repeated`.
