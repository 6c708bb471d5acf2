# Repeated kills stopped a job in the check of minimality

Found by a model in the traces of the schedule `frequent41000`, which kills a node every 3 s.

**Symptom.** Eight epochs in a row ended in `checking minimality` without a commit. The job stalled, and completed only after the last kill.

**Cause.** Three rules each prevented a save. A range had up to 160 MiB of stored rows, and these 8.4 million states have 10 MB. A save was due only after 3 s.
Keys were saved only for rows with 16 patches a key.

**Fix.** A run that starts from a checkpoint of the verification has about eight ranges a sweep, and saves after 0.3 s. It saves keys while they and the output
fit the 32 bytes a state that the disk estimate has for the saves of a jump, which are gone by then. So a job that was accepted still fits.

**What failed.** The first version sent that decision in the third counter of a summary, which the verifier's communicator overwrites. The new test caught it on one rank.

**Tests.** `ProgressTest.ResumedRunSavesWithinTheSignatureSweep` and `ResumedRunSavesKeysOnlyWithinTheEstimatedStorage`. Half of the first runs of `MutationTest` use these rules.

**Cost.** After a fault, the keys are written once, and read in each later epoch. An undisturbed run has one more exchange for each save of keys that it skips.

**Remains.** Keys beyond that storage are not saved. Each resumed run rebuilds its arrays, which took 0.3 to 0.4 s of processor time a rank. With five nodes and
the harness on two cores, that filled most of the time between two kills, and the schedule still failed.

| `frequent41000`, one run each | before | with this and the [third fix of the jump](jump-repeats-under-kills.md) |
| --- | --- | --- |
| three cores of a loaded machine | failed; builds and tests shared the cores at first | passed, after about 165 of its 180 s |
| two cores | failed | failed, with a version that lacked the early cuts and the solver's saves |
