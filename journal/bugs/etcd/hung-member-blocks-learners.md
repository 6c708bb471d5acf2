# A member on a hung disk kept all nodes from joining etcd

Found by a developer, which is a model, in the schedule `failing_disks`. Each learner exited with "error validating peerURLs".

**Cause.** A learner takes the member list from the first peer that answers, and the hung member still served its old one.

**Fix.** A node that withdraws because of its disk kills its member, from a thread that does not use the disk.

**Cost.** A learner may still wait for that peer's timeout.

**Test.** That schedule, when the hung node has the lowest peer URL.
