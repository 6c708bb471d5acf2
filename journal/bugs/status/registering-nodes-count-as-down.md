# Nodes that registered after a rebuild counted as down

Found by a tester, which is a model, and on 1,000 real nodes. Readable jobs were `unreachable`, a job lacked memory, running nodes were listed as `down` and lost their slots,
and etcd grew to 23 voters. Each node logged each other's registration: 771,000 lines.

**Cause.** A rebuilt etcd has no leases, and a node without one was down. The voters were spread over the nodes that had registered so far, so they moved with each registration.

| option | why not |
| --- | --- |
| a grace period for all nodes after a rebuild | The nodes whose loss caused it would count as running, and jobs would wait for them. |
| count the members that confirm publications | Only the coordinator knows them, and the first publication is itself late. |
| import the leases | Each node's services restart with a new incarnation, which only it can register. |
| **import the list of the nodes that have confirmed the rebuild** | Chosen. It is one key under a lease, so all nodes derive the same state from it, without timers. |

**Fix.** Such a node is [registering](../../../docs/design/rebuilds.md#registrations). Storage, retirement, the choice of the voters, the scheduler and the status treat it as running.
Turns to register count only those nodes. No node joins an etcd of ten members. One log line names all nodes that went up or down in a change of the view.

`cluster status` also called 523 of 1,000 healthy nodes silent, because it waited one second for 1,000 TLS handshakes. It now waits 5 ms for each node. No test has that many nodes.

**Cost.** A node that fails between the rebuild and its registration counts as `joining` for two failure timeouts plus 40 ms for each node. Jobs wait that long only if over one in eleven do.

**Test.** `test_member_that_has_yet_to_register_after_a_rebuild_is_not_down`, `RegistrationsAfterARebuildLeaveAtMostOneExtraVoter`.
