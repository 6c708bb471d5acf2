# A worker with a third of its processor was not excluded

The developers had recorded it, and a tester reproduced it; all are models. The job took about twice as long, and its result was right.

**Cause.** The rule for a starved node needed under a quarter of the usual processor time. The limit of 40% applied only to pauses of the whole process.

**Fix.** Workers report how long their ranks wait for a processor (`schedstat`). That tells a busy machine from a larger share of the work. A node is slow
if its ranks get under 40% of what the median node's get of the time that they ask for. The rule is off while the median is under a half, or most nodes are idle.
A tester then got a healthy node excluded by downloading through it, so the time of the node's other threads counts as received.

**Cost.** One more field in the worker's report. A node with 2.5 times as many threads as cores now counts as slow among nodes that have enough.

**Test.** `FaultDetectorTest.ExcludesANodeWithAThirdOfTheProcessor`.
