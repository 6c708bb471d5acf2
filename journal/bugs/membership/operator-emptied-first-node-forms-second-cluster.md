# An emptied first node formed a second cluster

Found by a tester, which is a model. In a cluster that had grown from one node, it denied jobs and accepted others, which were
lost.

**Cause.** All evidence of the formation was on the lost disk, and `initial_voters` named nobody else.

**Fix.** Before it registers, a node writes `formed-CLUSTER.json` in `run/` and beside node.toml. The operator's commands add it
to each node directory that a reinstall would copy. A node that cannot write beside node.toml forms a cluster only through
`cluster bootstrap`.

**Cost.** With `--data-directory`, a node writes one file outside it, and read-only configurations need `bootstrap` (promises J4
and J6). If all initial voters are reinstalled from a copy that predates the first start, no evidence is left, and they still form
a cluster.

**Test.** `test_emptied_first_node_of_a_grown_cluster_waits`,
`test_node_with_a_read_only_configuration_forms_a_cluster_only_by_command_and_once`, and the schedule `reinstall_after_growth`.
