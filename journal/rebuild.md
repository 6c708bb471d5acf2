# Rebuilding etcd from the record stores

## Problem

Up to release 0.4.0, a job's record existed only in etcd. `cluster recover` restarted one surviving member with
`--force-new-cluster`, and lost what that member had not received. Without a surviving database, all jobs were lost. The
procedure had five manual steps, and a second procedure for abandoning it.

Guards had grown around that: a saved high-water mark that disabled a node, a history of discarded revision ranges, a choice between
two histories by wall clock, an edit of etcd's log before the restart, and a comparison of the leader's database before each copy.
They kept producing bugs (`recovery-*`, `abandoned-*` and `damaged-leader-*` in [bugs/etcd](bugs/etcd)), and three ways to lose a job stayed open.

Every member now stores the records ([records.md](../docs/design/records.md)), so etcd can be discarded at any time.

## Design

`Rebuild` has no clock and no socket. `RebuildService::request_rebuild` runs it on a node.

| decision | reason |
| --- | --- |
| A survey precedes the promises. | A promise stops the old etcd. A command that is refused must change nothing. |
| A store promises only a higher *counter*. | The first version compared (counter, nonce). Two rebuilds with one counter then both get a majority, one after the other, and their revisions overlap. Found by reading, before any test. |
| A refused promise ends the attempt. | Counting that store as silent lets a second rebuild win with stores that forgot the first. |
| Records are fetched once for each digest. | Most stores are equal, so 400 nodes send about one copy. |
| The placement log is chosen before the jobs are merged. | Otherwise an unpublished record that names an unpublished placement version outranks the published one, and the job is dropped. |
| The new etcd is filled in another directory, on swapped ports. | A crash leaves the old directory or the complete new one, and no client sees half an import. |
| Old members are erased on hearing of the import, not of its first publication. | The promises have already ended the old generation, and no rebuild reads etcd. |
| `--accept-data-loss` retires the silent members if the others are no majority. | No publication could complete otherwise. They are added again when they return. |

### Memory that is ahead of etcd

A node may have seen writes that were never published, and that the new etcd lacks: a placement version, an epoch, an end. They sit in
the mirror, the placement tracker, the scheduler, the worker and several caches.

1. Reset each of them when the generation changes. Every later cache would have to remember that.
2. `execv` the program. It changes the process name, and releases the lock file.
3. **Destroy and construct `Node` in the same process.** It is the path of an ordinary restart, which all fault tests cover.

With option 3, an etcd client serves one generation for its whole life. Revision numbers repeat in a new etcd, so a paused node's
conditional write could match by accident, and the check of the reply would come too late. Each write therefore also compares the
generation's nonce.

The piecewise translation of revisions stays, in five lines: a database that 0.4.0 recovered has keys of several generations, and
their creation revisions are the IDs of its jobs.

### Forks

Voter lists carry the completed changes of the members: a count, and the last 32 random IDs. The whole chain would grow without bound
in a cluster that replaces machines, and is sent every 2 s. A node whose etcd lacks a named change in a linearizable read erases its
member. It waits 2 s first, because the other voters of the fork need its quorum for their own reads.

Machines that return to before their first start form the cluster again, with a first member list of their own. That looked like a change on
both sides, and the integration tests stalled. The first list now counts as included in any history that has a second.

Release 0.4.0 required a quorum of later voters before it gave up a history, because that lost jobs. One node is now enough: the
fork's jobs are in its stores.

### Does the seeded test find anything?

`rebuild_walk_test.cpp` ran 1,000 walks in each of five configurations against variants of `Rebuild` that each lack one rule.

| variant | configurations with a violation |
| --- | ---: |
| no promise | 5 |
| the stage outranks the generation | 3 |
| replaced stores count as intact | 2 |
| no confirmation | 2 |
| a refused promise is ignored | 1 |
| rebooted stores count as intact | 1 |
| only the new list counts during a change of the members | 0; a unit test has it |

### Without the leader check

A damaged leader now sends its database to a joining voter. No job is lost, but the first run of the tests stalled for good: the leader returned
a wrong checksum, the copy lacked the key, and the third member had it, so no two members confirmed the scrub. A wrong checksum now condemns
its member without a comparison, and several damaged members are replaced one at a time.

## Time

`cluster recover` on a local cluster of five nodes, on four cores of an overloaded machine, three runs each: 4.5 to 7.5 s on a working cluster without
jobs, and 9.4 to 10.0 s after 1,000 submissions and 100 deletions, with all databases deleted. Nothing above 31 nodes was run.

## Not done

- A second etcd member still confirms every read, not only the writes and the publication's read. Only statuses are checked against a publication, so a
  damaged member could otherwise falsify a list of jobs, parts or symbol names. Watch events are no longer confirmed.
- The automatic start and the admission of stores came later: see [automatic-rebuild.md](automatic-rebuild.md).
