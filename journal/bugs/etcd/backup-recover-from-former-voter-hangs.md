# `cluster recover` from a former voter never ended

Found by a tester, which is a model. No node had the only member among its endpoints.

**Cause.** The others' saved list of voters had a higher revision, and omitted the survivor.

**Fix.** The survivor saves a list of its own, whose [revision counts the recovery](backup-late-node-hides-lost-writes.md) and
so outranks all earlier ones.

**Cost.** None.

**Test.** `test_recovery_outranks_later_voters_and_revisions`.
