# Testing the stored records and the rebuild

A model that wrote none of this code read it for differences from the seeded protocol test, and ran clusters of 1 to 4 nodes by the manual.

## Found and fixed

| history | what happened | fix |
| --- | --- | --- |
| Node 0 of a cluster that grew from 1 to 3 is restored from before the growth. The others are down, and the operator runs `cluster recover`. | "All members" answered, so it continued from the old records without `--accept-data-loss`. | If a majority of the list may be outdated, silent nodes with higher IDs count. A fork that has worked looks intact, so added nodes that no store knows count as well. |
| The same rollback of a whole machine, during the upgrade from 0.4.0. It starts first. | It wrote a member list, which the later voters lacked. They took themselves for the fork, and erased the only etcd with their jobs. | An etcd without a member list is never a fork, and its nodes adopt no list with a lower revision. The first list counts 1,024 changes for each added node, so the grown side prevails. |
| All etcd databases are rolled back, and the stores are not. | The members refused the publications, but only until etcd's revision had caught up. Meanwhile the scheduler ran the job again from an old checkpoint, and a `cancel` that had got 503 turned the complete job into a cancelled one: its end had the lower revision. | `WriteBarrier`: no job or placement is written before a publication has completed. |
| The survivor of an abandoned recovery of 0.4.0 starts after the upgrade. | The upgraded nodes adopted its higher generation, and then refused their own etcd. | A history without a member list contains none that has one. |
| That survivor is upgraded together with the others. | They joined its etcd and lost their jobs. 0.4.0 had stopped this with the high-water mark. | A node follows a recovery that it has not joined only once that has a member list, and so a majority. Until then the operator chooses. |
| A node returns to its old release. | That did not start, because the state file had lost `high_water_mark`. | The field is carried along. |

The barrier opens once for each start of the services, not for each term. A new coordinator that most members do not answer must reach the
code that resigns, and every rollback restarts the services anyway.

## Wrong guesses

- A flipped bit in a value could win the tie between two records of one revision. It never gets that far: values have checksums.
- `cluster remove` could return before the change of the members is complete, and so stop a cluster of two. It did not in 4 removals.

These held as well: rebuilds under load, and after `add`, `remove` and a retirement; a restored voter during the upgrade; a backup of 0.4.0
restored after a rebuild. `cluster recover` returns while etcd has one voter, which the manual now says.

## Found by the whole suite

- **A refusal dropped the receipts of an upload.** The first refusal changes the job's record, and the coordinator then reloads its table without the unsaved receipts.
  A refusal that a client reports now saves them first. One that a node records itself can still drop the last few, whose segments are then sent again.
- **0.3.0 corrupted the set-up of an upgrade test,** once. After its second `cluster recover`, it logged that no two members confirm a revision: the survivor was about
  ten revisions ahead. The upgraded nodes replaced the survivor's database as damaged, and the cluster never reported itself free of problems. The inferred cause is the commit index that 0.4.0 began to
  rewrite, so the test now lets that member sync its log. A real cluster in that state would lose the jobs that only the survivor has; the README says so.
