# An interrupted `cluster init` could not be repeated

Found by a tester, which is a model, with SIGINT while the command wrote the directories of 400 hosts. The repetition exited with 2, "already holds a cluster
or some of its files". The first `cluster up` and a full disk had the same effect.

**Cause.** `create_cluster` wrote in place, and could not tell its own remains from a working cluster that had lost its `client.toml`.

**Fix.** It first writes `client.toml.incomplete`, and last renames that file to `client.toml`. While the marker exists, a repetition starts again, unless a node has
run from the directory. A separate marker could have outlived a complete cluster, and later let `init` replace its keys.

**Cost.** One more synced file. If the repetition has fewer hosts, the surplus directories stay, without their `node.toml`.

**Test.** `test_interrupted_init.py` kills the command at each of its syncs.
