# One slow audit kept `fully_redundant` false for minutes

Found by a model. With six jobs, `fully_redundant` stayed false for about a minute after a paused node had resumed. The delay grows with the job count.

**Cause.** The pause before the next survey of the degraded jobs was four times the last pass, which waits for a silent node in every job. A node that returns
within its lease does not change the fault digest, so nothing ended the pause.

**Fix.** The pause is at most 15 s.

**Cost.** While jobs are degraded and a pass takes over 4 s, the coordinator surveys for more than a fifth of the time.

**Test.** `test_audit_that_waited_for_a_paused_node_is_soon_repeated`.
