# A job excluded a slow node shortly before its end

Found on 400 machines by a tester, which is a model. Only the late rounds and the verification were left, and the job lost 7 s.

**Cause.** The rule ignored the time left, and its estimate of a recovery omitted all waits.

**Fix.** The estimate omits only the delay that the slow nodes cause. If the time left cannot repay a recovery, the limit of the delay is 8 times as high. See [slow-nodes.md](../../slow-nodes.md#the-work-that-is-left).

**Cost.** Among 400 simulated machines, a node that delays the job by 40% is excluded after 8 s in place of under 6.

**Test.** `SlowNodePolicyTest.NoExclusionCostsMoreThanTheRemainingWorkCanGain`, `.WrongEstimateOfTheTimeLeftOnlyPostponesAnExclusion` and `.RecoveryIncludesTheWaitsThatNoSlowNodeCauses`.
