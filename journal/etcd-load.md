# The load of uploads and waiting clients on etcd

**Problem.** With release 0.4.0 on 400 machines, 394 nodes lost their lease while 372 uploads were finishing. One part took 20 Raft
entries on an idle cluster, and disjoint parts conflicted, because each transaction was conditional on the whole gap around its part.
With 100 clients in `submit --wait`, 33 jobs ended in 95 s, where 0.3.0 ended all in 11 s: each status of a queued job read all records.
Those figures are from the tests of 0.4.0. The ones below are from `bench/control_load.py` or its workload, on five nodes and four cores
of a machine with a load average of 70 to 180. Times vary by a third between runs, and the counts by a twentieth.

## Uploads

| option | verdict |
| --- | --- |
| Narrower conditions on each node | Ends the conflicts, but leaves several reads an upload, each a Raft entry. Not built. |
| The coordinator merges the nodes' transactions | Fewer entries, but the same conflicts. Not built. |
| The coordinator keeps only ranges | A repeated upload would read etcd again. Not built. |
| The coordinator keeps the part records, and alone writes them | Built. 400 uploads take 531 entries in all, against 3,107 with 0.3.0. |

The comparison of inputs stays on the serving node, which asks the coordinator for the neighboring parts. A reply from memory can only
lack parts, and the commit then fails. Member lists moved into segments, since 65,536 groups would take 400 MB of memory.

A commit that times out may still be applied. So each one rewrites one key, on condition of its previous revision: a late commit either
fails, or makes the next one fail, which drops the memory.

**Wrong guess.** I assumed that an adoption always rewrites a job's record, and so invalidates the memory. It can restore parts alone.
A tester, which is a model, then replaced an acknowledged part. Adoptions now rewrite that key too, and a job is published before it is
loaded. The times here predate that fix, which adds a publication for each batch of newly loaded jobs.

## Waiting clients

A queued status needs the job's refusals, which are not mirrored. Mirroring them needed a migration, and a cache on each node costs a
first read. Instead the record says whether the job may have any, and the first refusal rewrites it, which is harmless without an epoch.

That alone missed the target. Single runs of 150 clients, beside 12 to 18 s for 0.3.0:

| state | seconds | Raft entries | processor seconds of etcd |
| --- | --- | --- | --- |
| statuses from the mirror, with publications | 22 to 27 | 3,040 to 3,350 | 47 to 51 |
| no repeated answers; no reads for a lookup, a creation or the expiry of a new upload | 20 to 22 | 2,140 to 2,260 | 36 to 39 |
| that, without the witness of watch events | 17.9 | 2,114 | 31 |
| with the witness, but one read less for a seal and a first epoch, a small job's part in the publication's read, and one answer for its start and end | 17.6 | 1,606 | 30 |
| both | 16.0 | 1,670 | 26 |

The changes of one row were not timed apart. The final figures are in [the manual](../docs/design/job-table.md#load-on-etcd).

- **Transactions were the wrong measure.** The first row has fewer entries than 0.3.0 and twice its processor time. That follows the
  number of keys in the requests, which a second member now repeats. Publications read 14,385 keys, and `find_job` about 10,000.
- **A busy queue repeated nearly every answer.** A queued status had to include the queue as of its own publication, which had always
  advanced. It only needs what a client could have learned before the request, so the bound is the previous publication.
- **Dropped: status reads without a witness.** A publication checks a status's ID, stage and revision, but not its refusals, so a
  damaged member could hide a refused input.

Without retained jobs, the lead over 0.3.0 is within the noise. Still to gain: a publication reads nine keys a job, and each change
copies the whole mirror on every node.

## Against 0.3.0

`bench/control_load.py NEW OLD` on five local nodes, which shared four cores of a busy machine with the clients. Each cell has the median
and the range of three alternating runs. The Raft entries include publications and background work. No node lost its lease.

| workload | seconds | seconds, 0.3.0 | Raft entries | Raft entries, 0.3.0 |
| --- | --- | --- | --- | --- |
| 400 simultaneous uploads of one part | 9.5 (8.8-10.6) | 13.8 (10.5-16.6) | 531 (514-544) | 3,107 (3,066-3,455) |
| 150 clients in `submit --wait`, 1,000 states each | 18.5 (17.5-23.3) | 19.6 (19.4-24.3) | 1,630 (1,599-1,685) | 3,651 (3,568-3,795) |
| the same beside 1,000 complete jobs | 24.0 (21.6-29.4) | 32.0 (24.7-34.7) | 1,663 (1,658-1,696) | 4,504 (4,114-4,659) |
