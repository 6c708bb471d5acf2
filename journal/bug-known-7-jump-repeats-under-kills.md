# Repeated kills stopped a job in `jump: depths`

Known in release 0.3.0, and reproduced by a tester, which is a model.

**Symptom.** With three nodes on one busy core, and a kill after each 2 s of the jump, nothing was committed in six epochs.

**Cause.** The depths were saved only after four timer ticks, each at most one a step, and a step could be a whole sweep. A save had neither the tree
nor the frontier, so the next epoch rebuilt the one and expanded all states again. The equation and the finished records were never saved.

**Fix.** A save has the parents, the frontier and the position in the schedule. After an interruption, a step expands at most a 16th of the states,
the first one saves, and so do the tree, the depths down it, and the equation. The records of any jump are committed before its round. Saves of the
stages alone were not enough, because listing the edges filled most of the 2 s. So the edges are listed only for stages that need them, and an ordered
input gets its tree without them.

**Tests.** `Jumps.CommitEachStageAfterACrash`, and the property tests with forced jumps and crashes.

**Cost.** Version 7 of the checkpoint, which still reads version 6. A save of the depths has 12 bytes a state in place of 4.

**Second fix.** Listing the edges and a pointer jumping saved nothing within themselves. Each took 1.1 to 1.5 s on that busy core, and more on a loaded
machine. The edges of a chunk are now listed on first use. An interrupted jump saves its links between steps, at 12 bytes a state, or 24 for a path
hash, and one more exchange a step. The tests are `Jumps.ContinueEachPointerJumpingFromSavedLinks` and `ReachabilityTest.ExactDepthsCommitWithinEachStage`.

**Remains.** At a load average above 100 on 32 cores, the script no longer found six epochs without a commit, but the rounds had not ended after its
180 s and 14 kills. Later runs, one on a nearly idle machine, showed the bug again, and `frequent41000` failed. Building a spanning tree or the solver's shortcuts saves nothing, and a resumed solver expands all states again.
