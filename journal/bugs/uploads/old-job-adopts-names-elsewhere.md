# A job of an earlier client adopted other symbol names

Found by a tester, which is a model. Its owner's download then had another language.

**Cause.** Only `./JOB.syms` guarded the adoption, and the other upload ran in another directory.

**Fix.** `download` compares adopted names with `./JOB.syms`, and lets `--symbol-table` override them.

**Cost.** An outdated `./JOB.syms` makes the download of such a job exit with 2.

**Test.** `test_job_of_an_earlier_client_keeps_the_names_in_its_local_table`.
