# The verifier's hash of an announcement lost bits

Found by a reviewer, which is a model, in unreleased code. No run showed it.

**Cause.** The sender added the hash times the rank count to a balance of 32 bits, and each receiver subtracted the hash. If an announcement changed before it was copied to the receivers,
the balance changed by a multiple of the rank count. With 1,024 ranks, only 22 bits could detect that.

**Fix.** Each destination has its own term, which mixes the hash with its rank.

**Cost.** One mix for each rank in each exchange of the verifier.

**Test.** `FailurePropagationTest.RejectsChangedAnnouncement` covers the check, but not its strength.
