# An old probe keeps a worker with a hung disk

Open, without a test. Found by a tester, which is a model. The worker was replaced after 70 and 76 s instead of 32 s.

**Cause.** A regression of counting no declining node as a substitute: the probes are not repeated within an epoch.

**Fix.** None has been tried. The declining nodes could be probed again before a fault is ignored.
