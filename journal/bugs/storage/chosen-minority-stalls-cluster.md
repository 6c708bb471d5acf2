# From 11 nodes, a chosen minority stalls the cluster (open)

Recorded in docs/reference/guarantees.md when the design was chosen. Five of the nine voters, or about half of a stripe, are a minority of a large cluster.

**No placement helps.** If a write is acknowledged once a set S of nodes has it, losing S loses it. To survive every minority of N nodes,
S must therefore have at least N/2 nodes, for every record and every stored byte. Reconfiguring after the fault does not help: the
survivors cannot tell five dead voters from five that are cut off and still commit.

**Voters.** So all nodes would have to vote, and on 400 nodes each commit would wait for 201 synced logs through one leader. etcd also
admits one learner at a time. Raising the nine to a larger constant only moves the limit; it was not tried.

**Stripes.** Likewise each stripe would have to span the cluster, with a code that survives half of it: 400 fragments instead of 31 for
every write. Each added node would re-encode all data.

This shows that no fix exists with bounded groups of voters and holders. It does not exclude another design with groups of N, which was
not built.

**Cost.** None, since there is no fix.

**Test.** `test_eleven_nodes_outlast_the_loss_of_five_voters`, which is expected to fail.
