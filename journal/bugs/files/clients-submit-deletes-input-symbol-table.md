# submit FILE FILE deleted the symbol table of its input

Found by a tester, which is a model. After a failed upload, `rules.dfa.syms` was gone.

**Cause.** `./JOB.syms` was removed before the upload.

**Fix.** It is written after the upload, and never where it is an input, or where a reader would take it for the table of a file.

**Cost.** A job that is named like a file gets no `./JOB.syms`.

**Test.** `test_job_named_like_its_input_keeps_the_table_of_that_input`.
