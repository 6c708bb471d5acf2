# Small automata shared a digest

Found by a tester, which is a model. With 3 or 7 symbols, `--expect-input-digest` accepted a stale input, even one that the job had refused.

**Cause.** A row was tied to its state only by the seed of XXH3, which for up to 240 bytes is added to constants and XORed into the row's
8-byte words. A change of the row can cancel a change of the seed.

**The list of sizes.** The tester named 1, 2, 3, 7, 15, 23 and 31 symbols, where XXH3 reads each byte once. I solved for the cancelling row
for each size up to 59, and all pairs of states below 128. Every odd size has one: 347 of the 8,128 pairs with 5 symbols, from 9 states on,
and 1,308 with 21 symbols. For 25 symbols the first pair is (250, 1274). No even size has one among those pairs, because its words overlap
by half. 2 symbols stay on the list as a precaution.

**Fix.** For 2 symbols and odd numbers below 60, the row's hash is hashed again with the state. A job records its formula, which the upload,
the verifier and the download use. A refusal records whether the refused rows have the stored digest; if so, no digest overrides it.

**Cost.** Programs that compute the digest for those sizes must change. One more short hash for each row; not timed.

**Tests.** `test_digest.py`; `test_digest_does_not_override_the_refusal_of_an_input_with_that_digest`.
