# A job grew back onto its slow worker

A tester, which is a model, gave one of three workers a third of its core. The job excluded it, and grew back onto it 30 s later. It then kept it, and took twice as long.

**Cause.** An exclusion ended by time alone. An idle node cannot show whether it is still slow, so growth paid for a restart without evidence of a gain.

**Fix.** No job grows onto a node that was excluded as slow, for ten minutes after that exclusion or until the node restarts. New jobs and recoveries, which start an epoch anyway, still try it.
[slow-nodes.md](../../slow-nodes.md#the-work-that-is-left) has the check of the time left.

**Cost.** A job lacks a node that has recovered for ten minutes longer. A new coordinator forgets the slowness.

**Test.** `test_running_job_does_not_grow_onto_a_slow_node`. The tester's script took 39 s in place of 53, against 24 s without the fault, in one run each.
