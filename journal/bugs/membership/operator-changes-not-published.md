# `cluster add` and `cluster remove` reported changes that no majority had stored

Found by testers, which are models, in four ways:

- A power failure just after `cluster remove` of a node that had never started brought the node back.
- `cluster add` wrote to the etcd of a cut-off minority and exited with 0. The working cluster then refused `client.toml`.
- `cluster remove` waited for its whole timeout if etcd was rebuilt meanwhile.
- Both failed on a working cluster whose first rack was silent, once the votes had moved.

**Cause.** The commands used one client of the first etcd that answered, trying one node at a time. `remove` awaited no publication, and `add` only warned without one,
after it had written the directory.

**Fix.** The commands ask all nodes at once for the voters, and prefer those of the latest history. They then write a request key, which the coordinator answers in the
same etcd after a publication, so the answer cannot be of another generation. `add` writes the directory only afterwards. After a failure, both connect again.

A call of the coordinator's peer port would have saved the key, but would fail for an operator who reaches only etcd, or whose program has another version.

**Cost.** `add` needs a majority of the members, and exits with 1 after 20 s without one. A silent node delays a command by 1.5 s.
The coordinator of a cluster before 0.6.0 answers no request, so the commands do not wait there.

**Test.** `test_acknowledged_changes.py`.
