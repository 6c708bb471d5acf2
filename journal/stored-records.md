# Stored records

## Problem

Up to 0.4.0 a job's record existed only in etcd, and its absence deleted the job's fragments. Three known issues lost accepted jobs that way: two voters
that copied a damaged database, a paused voter that did the same, and voters that were rolled back to before a growth. Nine guards around etcd had each
closed one history and left the next one open. [docs/design/records.md](../docs/design/records.md) describes the replacement.

## Decisions

**What a publication reads.** The first plan was all of etcd's changes since the last publication. Options, compared by reasoning only:

| option | why not |
| --- | --- |
| a range with `min_mod_revision` over all job keys | etcd loads every value of the range to filter it: 400,000 for 1,000 retained jobs of 400 parts. |
| a watch, with gaps detected by revision | Cheap, but it cannot show a key that a database has lost. A status would be 404 until the next full comparison. |
| a change marker that every writer adds | The same, and one forgotten marker silently loses durability. |
| **the jobs that the waiting requests name** | Chosen. It detects a loss at the request that would show it. The mirror only selects what else to read. |

Parts are compared by their count, and read only while that differs or the job is uploading.

**Equal digests instead of a log.** A member counts only if its whole set of records has the coordinator's digest. Acknowledging single jobs would need
three more mechanisms: a lookup by name for "no such job", a comparison after each election, and a transfer before a change of the members. With the
digest they are one, and no member needs a gap-free history. The cost is that a member which is far behind counts only once it has caught up.

**Merging by key.** Keeping a job's highest record as a whole loses a part that etcd drops before it writes the next commit. So keys merge one by one
within a generation, and a stored key may never be deleted while its job exists. Across generations the whole job is replaced: an unpublished part could
overlap one that was uploaded after the rebuild.

**The first end.** "The earlier end stays" cannot use the head's revision, because the adoption of that end gives it a later revision than the second end.
A record keeps the lowest revision at which its end was seen. The placement log does the same for each version.

**Answer first, then publish.** The other order needs a second publication for every write. This one needs it only if the job changed meanwhile. Statuses
are compared with the published record, so they may come from the mirror. Other answers (symbol names, lists of parts, refusals) are not, and so their
reads are still confirmed by a second etcd member, against the plan to drop that. One damaged member could otherwise drop a job's symbol names from a download.

**Forks.** A store that has missed a completed change of the members gives its records the lowest generation. The ordinary merge then undoes what a fork did
to known jobs, and still offers its unknown ones. A node that was merely down during a change pays for that with a transfer of all jobs.

**In memory.** Every node holds all records, because the merge needs each key's revision. Values on disk with an index would save perhaps three quarters
for jobs of many parts. That is not built, and the memory limit does not account for the records.

## Cost

Three and nine nodes of one thread on 4 cores of a 32-core machine whose load average was 55 to 105 from other work, so these are noisy. The releases
alternated, three runs each. A status is the median of 200 requests for a complete job, over one connection.

| | 0.4.0 | with publications |
| --- | --- | --- |
| status, 3 nodes (ms) | 10.2, 9.0, 9.5; again 8.0, 11.1, 10.5 | 23.7, 16.1, 16.6; again 24.1, 19.6, 22.7 |
| status, 9 nodes (ms) | 12.6, 14.0, 13.7 | 28.1, 18.1, 23.3 |
| `submit --wait` of 20,000 states, 3 nodes (s, median of 10) | 0.32, 0.29, 0.28; again 0.20, 0.37, 0.35 | 0.40, 0.25, 0.34; again 0.37, 0.35, 0.41 |
| the same, 9 nodes (s) | 0.37, 0.44, 0.38 | 0.50, 0.39, 0.44 |
| time between the commits that a client sees, 3 nodes (s) | 0.693, 0.702, 0.696 | 0.697, 0.696, 0.697 |
| `fibonacci` of 60,000 states with `--jumps off`, 3 nodes (s) | 5.6, 18.7, 18.9 | 19.0, 14.8, 16.6 |

A status takes about twice as long, since it is two confirmed reads of etcd in sequence. A small job takes about 0.05 s longer. A commit does not wait
for a publication; only the status that shows it does. The last row shows only the noise. The main job was not measured.

With 1,000 complete jobs on three nodes, a status took 17.7 ms (22.7 ms with one job), an idle coordinator used 0.03 cores and the other nodes 0.016.
A start without `data/records`, which reads all jobs as an upgrade does, answered after 9.3 s instead of 1.6 s. Each job then took a second read for its part;
the first read now includes it.

In one process with 400 simulated members and 1,000 jobs, a publication of a 2 KB commit sends 2,169 bytes to each member and takes 9.4 ms of processor
time for the coordinator and all members together, without TLS and disks. One without a change sends 41 bytes and takes 0.7 ms. No real cluster of that size has run it.

## The seeded test

`tests/records/protocol_test.cpp` runs 6 configurations of 1,000 histories of 600 steps. It found one bug: a job that etcd had beside its tombstone was
never erased. That took up to 1,003 histories in one configuration, which is why the default is not 300. Each of these changes was made to a copy of the code:

| removed rule | first failing seed |
| --- | --- |
| a majority, instead of one acknowledgment | 0 |
| more than half | 1 (4 nodes) |
| both lists count during a change | 36 |
| only an equal digest counts | 2 |
| the reply follows the sync | 0 |
| adoption | 0 |
| a member's record is compared with etcd | 0 |
| stage before revision | 5 |
| the first end stays | 0 |
| the lowest revision of an end is kept | 539 (4 nodes) |
| keys merge one by one | 7 |
| only a published end deletes fragments | 29 |
| an answer is repeated after an adoption | 6 |
| an answer is compared with the published job | 33 |
| demotion; the promise; only replies of this round count | none, because these histories have no fork or rebuild. A test in `adoption_test.cpp` fails for each. |

## Found by reading the code again

- A node whose disk was full could not store a tombstone, so it never freed the space that it needed for that. It now follows the publications in memory.
- A coordinator that reached etcd but not the members failed every request for ever, unless a job was waiting. It now resigns.
- Nodes moved and deleted fragments by a placement version that a rebuild could take back. They now use a copy that the coordinator writes after the publication.

## Left open

A member that has lost its disk counts again as soon as it has the coordinator's records. If etcd loses a job at the same time, and the other members that
have it are silent, the job is denied until one returns. Admitting such a member only through a completed publication closes that.
