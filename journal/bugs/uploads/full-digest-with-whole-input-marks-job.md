# A submit with the job's own input and full digest marked the job as ambiguous

Found by a tester, which is a model. Without `--byte-classes`, the command exited with 2, and a `download` with 16 digits then did too.

**Cause.** The client passed the hash that the full digest stands for to the seal, but not with the parts. A whole input without a hash states that there are no tables.

**Fix.** It passes the hash with the parts too. A fix in the node would have left a cluster of 0.5.0 locking its job.

**Cost.** None.

**Test.** `test_full_digest_stands_for_the_tables_that_a_whole_input_omits`. The model of `test_commands_agree_with_the_model` had the same mistake.
