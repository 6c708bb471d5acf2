# A damaged etcd member stops although the quorum needs it

Open, without a test. Found by a tester, which is a model. With two of five voters down, the cluster stalled, and the status omitted the damage. Nothing was lost.

**Cause.** `stop_member_if_damaged` does not ask whether the others have a quorum.

**Fix.** None has been tried. Three faults exceed the tolerance, but the status should name all of them.
