# Nodes that could not start etcd kept a healthy cluster down

Suspected by a reviewer, and found in two forms by testers, all models. A node with 20 MiB free repeated a rescue, so that requests failed for 137 of 150 s.
And after a power failure, four such nodes of 11 took turns at the rebuild for ever.

**Cause.** A rebuild collected the promises, which end the working etcd, before it started the new one. It noticed the exit of that process only after 20 s. Each rebuild by another
node restarted the services, which forgot the failure. The lowest ID always went first, and abstained for only 60 s.

**Fix.** After its survey, a rebuild starts the new etcd, empty, and only then asks for promises. An exit of that process is noticed at once. The failures outlast the
restarts of the services: the candidate with the fewest goes first, and a nearly full disk counts as one. After a failure, a node ends no working etcd by itself for a minute, or for ten
if it had asked for promises.

Another tester suspected a third form: if `run/` was deleted on all running nodes, each failed at the last step of its import, after the promises. A node now first writes a file there
(`test_nodes_without_a_runtime_directory_leave_etcd_working`).

**Cost.** The new etcd takes the ports of the node's own member, so a failed attempt restarts that member. A successful rebuild does the same work in another order.

**Test.** `test_failed_start_of_the_new_etcd_leaves_the_old_one_working`, `test_nodes_that_cannot_start_etcd_leave_the_rebuild_to_a_later_one`, `CandidateWithTheFewestFailuresGoesFirst`.
