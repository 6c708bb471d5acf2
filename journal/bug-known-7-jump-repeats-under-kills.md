# Repeated kills stopped a job in `jump: depths`

Known before this round, and reproduced by a tester, which is a model.

**Symptom.** With three nodes on one busy core, and a kill after each 2 s of the jump, nothing was committed in six epochs.

**Cause.** The depths were saved only after four timer ticks, each at most one a step, and a step could be a whole sweep. A save had neither the tree
nor the frontier, so the next epoch rebuilt the one and expanded all states again. The equation and the finished records were never saved.

**Fix.** A save has the parents, the frontier and the position in the schedule. After an interruption, a step expands at most a 16th of the states,
the first one saves, and so do the tree, the depths down it, and the equation. The records of any jump are committed before its round. Saves of the
stages alone were not enough, because listing the edges filled most of the 2 s. So the edges are listed only for stages that need them, and an ordered
input gets its tree without them.

**Tests.** `Jumps.CommitEachStageAfterACrash`, and the property tests with forced jumps and crashes.

**Cost.** Version 7 of the checkpoint, which still reads version 6. A save of the depths has 12 bytes a state in place of 4.

**Remains.** Listing the edges and one pointer jumping save nothing within themselves. On that busy core each takes 1.1 to 1.5 s, and listing the
edges over 2 s on a loaded machine, so kills after 2 s still stopped the job there. The whole jump had needed 8 s without a fault.
`ReachabilityTest.ExactDepthsCommitWithinEachStage` is an expected failure for this. The schedule `frequent41000` passed unchanged in one run, at a
load average of about 150 on 32 cores.
