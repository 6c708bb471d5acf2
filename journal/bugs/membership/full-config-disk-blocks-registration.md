# A node never registered if the disk of its node.toml was full

Found by a tester, which is a model. The formation record had introduced it.

**Cause.** `access` called the directory writable, and the failed write ended each registration.

**Fix.** A real write decides whether a node may form a cluster by itself. A later failure beside node.toml is only logged.

**Cost.** That copy of the record is then missing or old until the next start or change of the voters.

**Test.** `test_node_runs_although_its_formation_record_cannot_be_written`.
