# An upload that begins before the seal and dies after it leaves no mark

Found by a tester, which is a model. The docs excepted only an upload that died before the seal.

**Cause.** Only a sealed job recorded unconfirmed uploads.

**Fix.** Any job with a finished part does. A command that turns out to have only new states withdraws its record, because its death leaves a gap.
A later part that fills a gap within a dead upload's states clears that record, so a corrected part needs no repetition of the others.

**Cost.** An abandoned duplicate blocks `submit` until it is repeated. An uploader that starts after the first finished part sends two more requests.

**Tests.** `test_upload_that_began_before_the_seal_is_unconfirmed`, and the two after it.
