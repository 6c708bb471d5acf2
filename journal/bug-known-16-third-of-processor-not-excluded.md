# A worker with a third of its processor is not excluded

Open. The developers had recorded it, and a tester reproduced it; all are models. The job takes about twice as long, and its result is right.

**Cause.** The rule for a starved node needs under a quarter of the usual processor time. The limit of 40% applies only to pauses of the whole process.

**Fix.** None has been tried. The time for which the ranks wait for a processor, in `/proc/self/task/*/schedstat`, would tell a busy
machine from a larger share of the work.

**Test.** An expected failure in `fault_detector_test.cpp`.
