# The status of a sealed job hid a refused submit

Found by a tester, which is a model. After `submit` with a wrong `--expect-input-digest`, the page showed a green `complete` and no reason.

**Cause.** Only an uploading job showed a refused command.

**Fix.** The node records the refusal until a `submit` has the right digest. It blocks nothing.

**Cost.** An etcd write for the refusal, and one to clear it.

**Test.** `test_sealed_job_shows_a_wrong_digest_until_the_right_one_is_submitted`.
