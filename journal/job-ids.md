# Job IDs, and what deletes fragments

**Problem.** A job's ID was the `create_revision` of its etcd record. Every node deleted the fragments of each lower ID that
etcd lacked. So any state of etcd that had forgotten a job (a restored disk, a damaged database, a recovery from a lagging
voter) destroyed its data within a second, and most guards around etcd existed to prevent that one read. Revisions also
repeat after a rollback, so two jobs could share an ID, and a record could not be written into another etcd.

**Decision.** The ID is a random field of the record. A deletion writes a permanent tombstone, and storage gets a list of
*ended* jobs in place of a list of live ones. A list that is stale, incomplete or empty deletes less.

| question | options | choice |
| --- | --- | --- |
| Width | 64 bits; 53 bits | 53, since `jq` and browsers read numbers as doubles. A million jobs collide with probability 6e-5, and a creation refuses an ID with a tombstone or a lock. |
| Records of earlier releases | rewrite them at the upgrade; derive the ID when decoding | Derive. A rewrite ends a running epoch, and needs a migration step that can be interrupted. Any later write stores the ID. |
| The condition "this job still exists" | a key for each ID; a comparison of values; the `create_revision` that the writer has read | The last. It is never stored, and old jobs need no new key. |
| Replacing an unsealed job | one transaction; two | Two. etcd refuses to delete and write a key in one, and a write in place would keep the `create_revision`. |
| Order of `jobs` | `created_at`; a stored revision | The revision of the creation, since clocks differ. Every copy of the record keeps it as a field. |
| Tombstones in the mirror | yes; no | No. The mirror is copied at each change, and tombstones never go. |

**What else relied on the order of IDs**, found by searching for their uses: the abort of requests for deleted jobs, the
test whether a node has restarted since a job's creation, and three tests. The mirror cached decoded records by their
revision alone, which would have mixed up jobs that one transaction restores.

**Cost.** A node that was down while release 0.4.0 or earlier deleted a job returns with fragments that no record explains.
They stay, and `cluster status` names them until `dfamin delete-fragments`. A creation with a given ID reads all records once.
