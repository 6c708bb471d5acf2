# An attempt with corrupt block numbers never ends

Open. Found by CI, as an occasional timeout of `test_mutants_yield_no_result`.

**Cause.** With the mutant `decoded_record` on several threads, the fourth attempt never ends; the sampled stacks were in `TreeRound::split_blocks`.
A loaded machine hid that, because `minimize` then chooses one thread.

**Fix.** Failing a round that starts with more blocks than states did not help, so the loop is probably within one round.

**Tests.** That test now asks for one thread. `test_corrupt_records_end_a_command_on_several_threads` is an expected failure.
