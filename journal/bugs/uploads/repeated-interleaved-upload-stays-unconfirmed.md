# Repeating a dead upload of non-adjacent parts never confirmed it

Found by a tester, which is a model. `submit` kept exiting with 2.

**Cause.** The comparison of the two sets of states included the hash of the paths, which only one side had.

**Fix.** It compares the hashes of the states.

**Cost.** None known.

**Test.** `test_interleaved_parts_are_confirmed_only_by_their_own_repetition`.
