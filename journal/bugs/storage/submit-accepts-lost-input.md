# submit accepted a job whose input was known to be lost

Found by a tester, which is a model. It exited with 0, and the job stalled for good.

**Cause.** Admission read only the records of the parts.

**Fix.** Admission probes the manifests and all segments. A resumed upload gets its receipts only if their segments are readable. `upload`
and a repeated `submit` fail if the audit has found a loss.

**Cost.** One probe of each segment at submission.

**Test.** `test_lost_input_is_neither_accepted_nor_awaited_nor_resumed`.
