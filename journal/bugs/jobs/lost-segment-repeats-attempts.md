# One lost segment made a job start attempts for ever

Found by a tester, which is a model. After one flipped bit in the search depths or the permutation, a new attempt began every 5 to 10 s, with a healthy status.

**Cause.** The fallback checkpoint named the lost segment, but only the verification read it. The commit of that phase made the same checkpoint a fallback again.

**Fix.** If an attempt that began at a fallback commits and then loses a segment, the next one starts from the input. Going back one phase at a time would repeat the rounds up to four times.

**Cost.** A second, unrelated loss in such an attempt also costs a whole run.

**Test.** `LossThatRecursAfterAFallbackRestartsFromTheInput`, `test_job_computes_a_lost_segment_again_that_only_the_verifier_reads`.
