# Voters that were rolled back to before a growth served alone (narrowed)

Found by a tester, which is a model. If all voters from before a `cluster add` returned to that time without any trace of it, they
served beside the running later voters, and accepted jobs that were then lost.

**Cause.** [Three](restored-node-directory-serves-alone.md) [earlier](snapshot-from-before-growth-serves-alone.md)
[fixes](restore-still-serves-alone.md) looked for evidence on the machine. Here it is only on other machines, and the node
started its member before they could contact it. Once connected, it ignored their voter lists.

**Fix.**
- Every 2 s, each voter exchanges its list with all others in it.
- A node listens for the first 5 s of its process before it forms a cluster, or restarts a rebooted or copied member beside no intact
  one. A later list then makes it wait or rejoin by the existing rules. Nodes of `cluster up` share a machine and do not wait.
- A node that hears of a list in which nodes that its etcd has never registered are a quorum stops serving, as after lost writes.
  It erases nothing until the operator restarts it. Later nodes that are no quorum cannot serve, so it does not yield to them.

**Still open, and why.** Compare two runs. In one, a cluster never grows, and its machines reboot. In the other, it grows, those
machines return to snapshots, and all later nodes are down or cut off. The old nodes have the same disks and receive the same messages in
both. They must serve in the first run, so they serve in the second. A first start and a reinstall from an earlier copy are such a pair
too. Only a message from an informed party tells them apart.

**A client is such a party.** We first dismissed that, because its endpoints also name nodes that never started. But `cluster add` writes
the ID to etcd before it writes client.toml, so an etcd without it has lost writes, whether or not the node started. client.toml now has that ID as `added_node`, and
a node that does not know it refuses the job commands. It is a comment: a tester showed that a key broke the clients up to 0.3.0. [Recovered clusters and the operator's
commands](rollback-guard-bypassed.md) check it too. What remains is a client whose file predates the growth too; for that, the argument holds.
`test_client_that_knows_the_growth_gives_no_job_to_an_earlier_history` tests it.

**Cost.** The first start, and the start after a reboot of all voters, take up to 5 s longer. Nine voters make 72 small calls every 2 s.

**Test.** `test_first_node_from_before_the_growth_yields_to_the_later_voters`. Its first run showed that a node which has only just
connected adopts the later list, and can then confirm no read; so the check also reads from the node's own member.
`test_first_node_waits_if_its_whole_machine_predates_the_growth` is the open case, and is expected to fail.

A tester of this fix showed that one later node disabled a cluster that was deliberately restored, because its list of voters alone counted as a quorum.
Those voters must now answer.

That tester also showed that the loss [could be silent](restored-member-panics-before-it-yields.md).
