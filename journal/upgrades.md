# Upgrades

## Problem

Release 0.1.0 stored a sealed input and a complete result as checkpoints, so any change to the engine would have made
results unreadable. Its messages had changed without a version change. Reading its code showed a worse case in a mixed
cluster: an old coordinator that cannot read a new job's input fails the job after five tries, and the input is deleted.

## Options

| option | outcome |
| --- | --- |
| Rolling upgrades, with messages that both versions understand | Not built. The ranks of a job must run the same algorithm, and the cluster is idle most of the day. |
| Refuse connections of another version, and nothing else | Not enough. Nodes also share etcd and the job records, so the old coordinator above still fails the job. |
| A new node exits while an old one runs | Not built. Restarting the nodes one by one would take etcd's quorum away, and no status could show the versions. |
| **One cluster version; other nodes on standby** | Chosen. Each version has its own prefix of lease keys, so standby is only a way to decode the membership. |

The version advances when a majority runs the new one and no old node runs. Without the majority, one upgraded node that
starts first after a shutdown would lock out all others. Without the second condition, old nodes would go on with a view
that they can no longer update.

0.1.0 knows nothing of this, and has to be stopped by what it already does. The version key lies where it expects a node's
address, so it cannot decode the membership and never registers. Job records have version 2, so its garbage collection
throws before it deletes. A test with the real program confirmed that it stays out of an upgraded cluster of three.

## Checkpoints

Keeping old checkpoints resumable would keep the old engine alive. A job recomputes instead. The seed follows the count
of rejected attempts, not `attempt`, so the result is numbered as in a fresh run.

## The recorded cluster

Job IDs are etcd revisions, so restoring a dump of the keys would change them. The test therefore restores etcd's files,
which fix the addresses; concurrent tests take turns. Certificates are generated anew, because they expire, and the
recorded nodes never expire an upload. The archive has 305 kB, and the test takes 7 s.

## A fragment of a newer version

A flipped bit in the version byte looks the same. So a node does not refuse to start: it keeps the pack, logs it, and lets
repair rebuild the fragments that it cannot read.
