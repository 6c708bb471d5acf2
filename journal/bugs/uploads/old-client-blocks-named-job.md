# A client of 0.3.0 blocks a job with symbol names

Open. Found by a tester, which is a model. No answer is wrong: `download` exits with 2.

**Cause.** That client sends no names, which the node takes for other names, and it does not withdraw a refused upload.

**Fix.** None was tried. The node cannot tell it from a program that really sends an input without names, and for that the block prevents a wrong answer.

**Test.** `test_digest_confirms_a_named_job_that_refused_an_old_client` is an expected failure.
