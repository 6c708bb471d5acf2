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

**Third fix.** A model traced the script and `frequent41000`, which both still failed. The schedule stood still in the
[verification](verification-repeats-under-kills.md), not in the jump. Three other kinds of work were repeated:

| repeated | fix | test | cost |
| --- | --- | --- | --- |
| A resumed solver expanded all states again, from the top. With short epochs it never reached new ones. | It saves which states await an expansion, and its steps are bounded like those of the search. | `Jumps.ResumedSolverRepeatsNoExpansion`: 13 to 21 epochs, and over 400 before | 1 byte a state in each save |
| Five epochs in a row evaluated the last pass of hash rounds again, for about 1 s each. | The checkpoint says that the traces are final. | `ResumedRounds.DoNotEvaluateTheFinalPassAgain` | a field of version 8 |
| An epoch with 0.7 s of rounds committed only its first three. | The first 256 rounds of a resumed epoch are cut after every 32. | `ResumedRounds.CommitBeforeTheTimerIsDue` | up to eight more cuts a recovery |

A shorter timer was not chosen for the last, because it would also multiply the saves of a jump.

**Remains.** The script gives a rank about 0.25 s of processor time in the jump of each epoch, for 4.2 million states. Reading the saved depths and starting the search
took about 0.1 s, a step 0.045 s, and a save 0.05 s. So an epoch commits one or two of at least 16 steps. Before and after this fix, the script found no six epochs without a commit, and the rounds had not ended after its 180 s and 17 or 18 kills.
The two epochs with one worker committed nothing. Only saves and reads of parts of the state would lower that floor, which is a redesign, and was not tried.
`Jumps.ResumedSearchSavesOnlyTheChangedDepths` is the expected failure. Building a spanning tree or the solver's shortcuts saves nothing either.
