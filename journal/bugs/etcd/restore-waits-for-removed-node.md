# A restore waited for ever for a node that was removed, or had never started

Found by a tester, which is a model, with the documented steps and no fault.

**Cause.** A restored voter [waits for the added nodes among its seeds](reinstall-erases-recorded-voters.md), and no command overrode that.

**Fix.** The confirmation of `cluster wait` and `bootstrap` does. It needs answers from a majority of the nodes in the operator's directory.

**Cost.** None known.

**Test.** `test_restore_does_not_wait_for_an_added_node_that_never_started`.
