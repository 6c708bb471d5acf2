# An abandoned recovery briefly stopped the majority

Found by a tester, which is a model. The survivor's first start made the other etcd members exit in 6 of 8 trials. They restarted by themselves.

**Cause.** A recovered member [listens for 5 s](abandoned-recovery-overrides-majority.md) unless its node has a view. During the recovery,
the node received the view of the majority, and so skipped the wait.

**Fix.** Only a view of the recovered generation ends the wait.

**Cost.** A recovery beside running earlier voters takes 5 s longer. The wait is still a timeout: voters that need longer to answer exit once.

**Test.** The variant `unstarted` of `test_abandoned_recovery_yields_to_the_majority`.
