# The capacity of real machines

## Questions

1. **Do 2 billion states fit 16 machines of 8 GiB, in 20 minutes?** A node then has 125 million states, and its scratch files exceed its page cache.
   One machine with 125 GB of memory shows neither, and its disk cannot hold all 16 nodes.
2. **Does a job of over 2^32 states give the known size, in a scattered numbering and with a lost machine?** It needs about 380 GB of memory. The cluster is the
   smallest that admission accepts for an alphabet of 4 symbols.
3. **Does that job finish now that the search of trees fits its memory?** And on the same 80 machines, which the disks of 8 symbols need: **what do shard files cost
   at the customer's 5 million states a machine?** Their records, 6 GB a machine, exceed one machine's disk.
4. **Do 16 billion states of 64 symbols take 15 minutes on 400 machines, one of which is lost?** They need over a terabyte of memory. On the same machines: the
   main job on the final program, and as shard files.

## Two billion states on 16 machines, and 4.4 billion in their own numbering

Single runs of commit `82d22d38`'s program, on virtual machines of 2 cores, 8 GiB and 24 GiB of free disk, with default settings. Each machine piped
`generate --part I/N -o -` into `upload`, so the upload includes the generation.

| | `product --reduction 1.7`, seed 11 | `product --reduction 1`, seed 12 |
| --- | ---: | ---: |
| states; symbols | 2 billion; 64 | 4.4 billion; 64 |
| machines; workers | 16; 15 | 108; 102, then 101 |
| fault | none | one machine destroyed in round 7 |
| **first byte to a verified result, s** | **628** | **500** |
| upload, with about 30 s until our `submit` | 150 | 98 |
| load and reachability | 35 | 13 |
| regions, and the recovery | 85 | 83 |
| rounds | 232, for 17 | 185, for 24 |
| output | 32 | 35 |
| verification | 92 | 86 |
| result | the known 1.2 billion states | the known 4.4 billion, with the input's digest |
| peak memory of a node, GB | 7.0 | 6.4 |
| peak disk of one node, GB | 10.7; estimated 24.8 | not isolated |

- The second job has the 43 million states a node of 16 billion states on 400 machines.
- **The lost machine cost about 50 s:** 3 to detect it, 11 for the rows and regions, 23 to replay the log, and the repeated part of a round. The target of 10 s is for
  an eighth of those states a node.
- **The scattered job did not finish.** `ids --states 4400000000 --symbols 4 --numbering sharded` kept its numbering, and had about four ghosts a state. A rank ran out of memory in the search
  of trees, at twice the admitted memory. The job recovered with smaller batches, and we cancelled it after 5 minutes of reachability, for its cost.
- **Wrong guess:** that memory would decide the machine count. Admission demanded 108 machines for the disks of the scattered job, and 52 for its memory.

## 4.4 billion states in a scattered numbering, and shard files

Single runs of commit `e0df8852` on 80 such machines, with default settings.

| | `product --symbols 8 --reduction 1.7 --numbering sharded`, seed 23 | `product --reduction 1.7 --shard-layout source`, seed 22 |
| --- | ---: | ---: |
| states; symbols | 4.4 billion; 8 | 395 million; 64 |
| input | piped from the generator | 79 shard files of 6.4 GB on the machines' disks |
| workers | 76, then 75 | 78 |
| fault | one machine destroyed in round 3 | none |
| **first byte to a verified result, s** | **2,013** | **60** |
| upload | 76 | 24 |
| grouping; its check and the load | | 9; 7 |
| load and reachability | 343 | 1 |
| regions, and the recovery | 373 | 4 |
| rounds | 914, for 233 | 9, for 13 |
| output | 67 | 2 |
| verification | 238 | 5 |
| result | the known 2,640,000,032 states | the known 237 million |
| peak memory of a node, GB | 7.4 | not fetched |
| peak disk of one node, GB | 11.2 | not measured |

- **The scattered job fits now, but it is slow:** 35 µs of a machine for each state, against 11 for 64 symbols in their own numbering. With 8 symbols the rule kept the numbering, so most targets
  were ghosts, and a node sent 520 bytes a state. The search of trees took over 210 exchanges, and the sweep rounds did not finish the input.
  We did not try the same job with a renumbering, so whether the rule chose wrongly is open.
- **The lost machine cost about 170 s,** from its destruction until round 3 was under way again. Most of that rebuilt the regions.
- The shard uploaders spent 8.8 s in user mode and 9.7 s in the kernel, because their files exceed the page cache.

## 16 billion states, and 2 billion as shard files

Single runs on 400 such machines, with default settings. [where-the-time-goes.md](where-the-time-goes.md) has the main job on the same machines.

| | `product --reduction 1.7`, seed 32 | the same with `--shard-layout source`, seed 33 |
| --- | ---: | ---: |
| commit | `a240a3ce` | `ab103d90` |
| states; symbols | 16 billion; 64 | 2 billion; 64 |
| input | piped from the generator | 400 shard files of 6.4 GB on the machines' disks |
| workers | 376 | 380 |
| fault | one machine destroyed in round 5 | none |
| **until a verified result, s** | **757** | **178** |
| upload | 176 | 47 |
| grouping; its check and the load | | 28; 23 |
| load and reachability | 23 | 2 |
| regions, and the recovery | 159 | 11 |
| rounds | 263, for 22 | 48, for 22 |
| output | 46 | 6 |
| verification | 90 | 13 |
| result | the known 9.4 billion states | the known 1.2 billion |
| peak memory of a node, GB | 6.4 | 1.1 |
| sent by a node, GB | 4.5 | 0.6, without the grouping |

- The clock of the large job starts with the creation of the job, and includes the generation of the input. One machine that we watched had generated and uploaded its part after 60 s, and the last after 176.
  Neither clock includes a download.
- **The lost machine cost about 80 s,** from its destruction until round 5 was under way again: 3 to detect it, 35 for the rows and regions, and 40 to replay the log.
- The shard files have the IDs of the generator's own numbering, and each has the transitions that leave its states. A scattered numbering, or records at their targets' machines, would take longer; neither ran at this size.
