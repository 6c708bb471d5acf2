# An upload that begins before the seal and dies after it leaves no mark

Found by a tester, which is a model. The docs excepted only an upload that died before the seal.

**Not fixed.** Only a sealed job records unconfirmed uploads. Before the seal, repeated and abandoned uploads of stored parts are ordinary,
and a mark would block the submission after each. The docs now say "began before"; `--expect-input-digest` detects the case.

**Test.** `test_upload_that_began_before_the_seal_is_unconfirmed` is an expected failure.
