# A client of 0.5.0 mixed its .dfz parts with those of another result

Found by a tester, which is a model. The job minimized an automaton that was neither result.

**Cause.** Such a client sends no result digest, which the node took for a part of another format.

**Fix.** A part's record says whether a current client sent it. If one did not, and another part has a result digest, the submission needs an expected digest, unless the input's digest is that result digest. Refusing the upload would also have refused the right parts.

**Cost.** One more field in each record. Parts of `generate` from two releases need the digest.

**Still open.** Those of two older clients are not compared. Their requests equal those for `.dfa` parts with the same rows and tables, which are a valid input, so no node can tell.
Demanding a digest for every job of several older uploads would break the documented use of `create`. `test_dfz_parts_of_two_clients_of_release_0_5_0_do_not_mix` is expected to fail.

**Test.** `test_dfz_part_of_release_0_5_0_must_belong_to_the_result_of_the_others`.
