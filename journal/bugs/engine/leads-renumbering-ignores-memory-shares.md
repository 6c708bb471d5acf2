# Restoring the numbering ignored the memory shares

Found by a tester, which is a model.

**Symptom.** 16 million renumbered states on nodes of 1868 and 190 MiB failed in "restoring the numbering".

**Cause.** `StateMapping` built its own placement, in which all shares were full.

**Fix.** It takes the shares of the job. The verifier of the renumbering uses the same class.

**Tests.** `Placement.OfAStateMappingHasTheSharesOfTheJob`.

**Cost.** None.
