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

## Answers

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

The cluster cost 75 core-hours.
