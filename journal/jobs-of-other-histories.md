# Jobs of another history

**Problem.** Testers, which are models, found five losses in upgrades and forks, beside three known ones. Each earlier fix had added a condition to
one of three decisions: which history continues, which of its records wins, and what may be freed. The losses had three common causes.

1. A job could move to another history only if that had the same placement log. Any outage of 20 s, and the upgrade itself, changes that log.
2. Only a database that happened to be discarded was compared with the stored records, and only for absent jobs.
3. A fork freed inputs as if it were the only history.

With those removed, it matters little which history continues: the other's jobs follow.

## Placement

A segment names only a version number, and two histories give one number to different stripes.

| option | why not |
| --- | --- |
| ask all nodes for a fragment that its holder lacks | The code must fit the stripe: 2 + 3 fragments have no slots in a stripe of one node. The audit and the repair would not follow. |
| copy the job to a new ID | Manifests and indexes contain segment references, so each format would need a rewriter. |
| append the fork's versions to the cluster's log | Replaying them moves the slots of all other jobs to the fork's nodes and back. |
| **keep the former log with the job, and continue it by the cluster's later versions** | Chosen. For that job, the adoption is an ordinary change of the members, so reads, audits, repairs and removals need only select the log. |

One version squashes the cluster's history up to the adoption. Replaying it in full would move all slots through each past roster, and add parity for each.
The job's version numbers differ from the cluster's, so its writes use its log too.

A store attaches its log to its jobs at the moment that another history's log replaces it. The coordinator never sees the fork's log.

## Which databases are compared

| option | why not |
| --- | --- |
| refuse the upgrade unless all voters are present and agree | It refuses upgrades that work. |
| compare two voters before the first member list | One more case, and it does not separate a fork that is cut off. |
| **rebuild etcd once after each upgrade from before 0.5.0** | Chosen. Every database is discarded and compared, and the cluster ID changes before the fork meets the later voters. It replaces the marker `possible-fork`. |

A cluster of `cluster up` has no fork, so it is rebuilt only with two voters or after a recovery.

## What a fork may free

| option | why not |
| --- | --- |
| adopt the fork's `complete` | A store that merely lags looks like a fork, and can have an end that was never published, whose result the collector has since freed. It does not help a cancelled or expired job. |
| **mark the jobs that are unfinished at a rebuild from doubtful disks, and keep their inputs** | Chosen. It needs no knowledge of the other history. |
| **also keep the parts of such an upload when a client deletes or replaces it** | Chosen later. We had refused it because, after an ordinary power failure, the night's repetition leaves a whole input on the disks until an operator frees it. But the alternative loses an accepted job. |
| let the fork's deletion of an upload delete the accepted job | The client deleted what it was told is an upload, and `create` never replaces a sealed job. |
| keep those parts for a limited time | The later nodes can stay down for longer. |

A client's deletion of an accepted job frees the fragments, so it now stays in force. The tombstone says so itself: that of an upload must not delete
a job that the other history has accepted, and an ID of an earlier release may be that of two jobs.

**Cost.** One rebuild in an upgrade from 0.4.0 or earlier. After a power failure without `no_disk_rollback`, the unfinished jobs keep their inputs until they are deleted.

## Left open

- **A fork's outdated answers.** No fix is possible: [its nodes have the same disks and messages as in a run without the growth](bugs/etcd/rollback-before-growth-serves-alone.md).
- **Two accepted jobs with one ID** cannot exist at once, because the ID is in the checksums of their fragments. Nothing is lost: the second returns when the first is deleted.
- **A deletion that a recovery of 0.3.0 took back** in the later voters' databases brings the job back as `lost`. A fork that never had the job lacks it in the same way, so its absence proves nothing. No data is lost. We looked for other evidence:

  | evidence | why not |
  | --- | --- |
  | etcd's own tombstone in the survivor's database | The compaction removes it after five minutes. |
  | a later job that both databases have | The later voters' database can also be the one that is discarded, and lack a creation. Only the IDs of that job then tell the two apart, and no checksum covers them. There may also be no later job. |
  | the job's data is `lost` | So is that of a job whose disks have failed, or are not mounted yet. |

  Each would sometimes delete the record of an accepted job, to spare the repetition of a `delete`.
- **The logs of a fork and of the later voters** can still merge if the two sides cannot reach each other when both start with the new release, and then meet in the seconds before either has rebuilt etcd.
  `test_fork_meets_the_later_voters_before_either_rebuilds_etcd` holds both rebuilds back, so that the members meet for 5 s. In two runs whose logs we read, the fork's member exited, and in one it had first applied
  the others' entries. But none of 26 runs lost a job of either side: the fork has stored its records before, and the later voters treat its member as a damaged one. That is no proof, and no fork of several voters was tried.

  | prevention | why not |
  | --- | --- |
  | derive a new cluster ID from the member list at the first start | A rolling upgrade needs the old ID, and a lagging voter would derive another. |
  | let the fork's member refuse unknown peers | etcd accepts messages from any member with its cluster ID and authority, so each node would have to proxy the Raft traffic. |
  | stop the fork's member when its node hears of the later voters | Their leader reaches the member at the same moment. |
