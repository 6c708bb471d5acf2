# An attempt with corrupt block numbers never ends

Open. Found by CI, as an occasional timeout of `test_mutants_yield_no_result`.

**Cause.** With the mutant `decoded_record` on several threads, the fourth attempt never ends; the sampled stacks were in `TreeRound::split_blocks`.
A loaded machine hid that, because `minimize` then chooses one thread.

**Fix.** Failing a round that starts with more blocks than states did not help, so the loop is probably within one round.

**Tests.** That test runs this one mutant on one thread. Its original command and assertions are an expected failure with a timeout of 20 s,
`test_corrupt_records_end_a_command_on_several_threads`. A reviewing model rejected a first change, which gave all mutants one thread.
