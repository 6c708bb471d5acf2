# A run of nightly.sh whose job was deleted replaced a later result after midnight

Found by a tester, which is a model. Its repetition exited with 0.

**Cause.** The log identified a run by a job name with the date.

**Fix.** Such a name counts without its date. Another tester showed that one abandoned run then blocked its input for good, so any run that publishes the input now ends it.

**Cost.** None known.

**Test.** `test_run_whose_job_was_deleted_keeps_its_order_on_another_day`.
