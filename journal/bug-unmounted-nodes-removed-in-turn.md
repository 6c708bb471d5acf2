# Several unmounted nodes are released one at a time

Open, without a test. Found by a tester, which is a model. Four nodes had restarted without their disks. Each removal exited with 0, and the parts of a job stayed `lost`. On seven nodes, so did a complete result.

**Cause.** A job blocks no removal if one of its segments would be lost even with that node. The other unmounted nodes make it look so.

**Fix.** None has been tried. Waiting for every restarted holder would let a job that is really lost block removals.

The same tester showed that `--accept-data-loss` for one node lifts this guard for another, unmounted one.
