# A rebuild took back an acknowledged deletion

Found by a tester, which is a model. `DELETE` answered 200 during `cluster recover`, through a node whose system disk stalled, and the job existed afterwards.

**Cause.** The old etcd committed the deletion. Until its services restarted, the node's view followed the new etcd, so it asked the new coordinator for the
publication. Nothing compared the two. Finished parts, refusals and the segment collector had the same gap. Calls about etcd's members had no check of the generation
either, so a node could join the old etcd under the label of the new one.

**Fix.** A `PublicationResult` names its generation, and `request_publication`, which all callers use, accepts only that of the node's etcd client. The client checks
a member's history before it changes the members, and in each reply about them.

**Cost.** One read of etcd before each change of its members.

**Test.** `publication_client_test.cpp`; `MemberCallsMissAnEtcdOfAnotherGeneration`.
