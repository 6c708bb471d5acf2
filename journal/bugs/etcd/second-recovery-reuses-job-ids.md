# A recovery from a second survivor reused job IDs

Found by a tester, which is a model. Lost writes also went unnoticed.

**Cause.** The generation was the number of recoveries, which is the same for two survivors that know nothing of each other.

**Fix.** It advances by a step that the clock chooses, and a generation that the history lacks counts as discarded.

**Cost.** Two such recoveries more than an hour apart still collide with a probability of 1 in 4,096. Generations are [not
ordered](higher-generation-disables-recovered-cluster.md).

**Test.** `test_recoveries_from_two_survivors_share_no_revision`.
