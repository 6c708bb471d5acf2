# A job of 0.3.0 adopted other symbol names

Found by a tester, which is a model. This was a regression of storing the names with the job.

**Cause.** A job that had stored no names took the first ones that came with its rows, and the client no longer compared them with
`./JOB.syms`.

**Fix.** For such a job the client compares them, and `download` keeps that table and points to it.

**Cost.** None known.

**Test.** `test_job_of_an_earlier_client_keeps_the_names_in_its_local_table`.
