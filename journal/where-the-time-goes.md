# Where the time goes

## Questions for real machines

1. **What do machines wait for?** With 0.4.0 they compute for a tenth of the time, and an almost empty exchange takes 100 ms where idle machines need 19. On one machine
   the nodes share cores, a disk and a loopback link, so it cannot show whether the last node is late for its processor, its host, storage or the network. 100 machines with
   the customer's share of 5 million states each are the fewest on which the routes have two hops and the tail has the same form.
2. **Which steps of the new engine cost most where messages and barriers are real?** The same 100 machines, while there is time to act on the answer.
3. **Does the new engine keep its gain on the full job?** 400 machines and 2 billion states, the engine before and after, on the same machines.
4. **Do fewer bytes and less processor time shorten the tail, and what does a sharded numbering add?** Both depend on the hosts and routes of 400 machines. On the same
   machines: **do 400 nodes keep their leases when they rebuild etcd?** Only that many register at once.

## The main job of 0.5.0

A third set of 400 such machines, with commit `ab103d90`. Each job ran once, with default settings, on 380 workers, from fresh edge lists. `product` is that of the sections below with seed 31,
and gave the known 1.2 billion states. `ids` comes from the second generator, and gave its known digest. [capacity-runs.md](capacity-runs.md) has the question of this cluster.

| | `product` | second generator's `ids` | limit of `product` |
| --- | ---: | ---: | ---: |
| first uploaded byte to a verified result, s | **89** | **137** | about 10, counted below |
| uploads finished by 50%, 90% and all machines, s | 4.3, 4.6, 8.5 | 5.3, 5.6, 12.7 | |
| a core of the first 90% of the uploaders: busy, stolen, idle, s | 2.5, 0.4, 1.2 | 2.7, 0.4, 1.7 | |
| rounds; collective operations | 22; 244 | 16; 269 | 150 operations |
| processor time of a rank after the upload, s | 8.9 | 12.2 | 1.5 |
| sent by a node after the upload, MB | 488 | 765 | 350 |

`dfamin status` on the idle cluster, 100 times from one machine: 207 ms typical, 375 ms for the 99th, 536 ms at most.

| arrival, s | operations | 50% | 90% | last | end | `ids`: operations | 50% | 90% | last | end |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| load | 13 | 0.6 | 1.0 | 2.1 | 2.8 | 13 | 0.6 | 1.0 | 2.1 | 2.5 |
| reachability | 6 | 0.7 | 1.0 | 2.3 | 2.4 | 54 | 3.9 | 5.6 | 19.0 | 22.9 |
| index | 39 | 2.3 | 3.8 | 12.3 | 15.3 | 10 | 1.3 | 2.0 | 6.2 | 7.1 |
| rounds | 154 | 5.7 | 9.6 | 32.7 | 40.7 | 160 | 7.2 | 12.8 | 48.6 | 60.9 |
| output | 8 | 1.5 | 2.1 | 4.4 | 4.3 | 8 | 2.5 | 3.5 | 7.6 | 7.9 |
| verification | 24 | 7.6 | 8.3 | 11.3 | 12.7 | 24 | 12.0 | 13.4 | 18.3 | 20.7 |
| total | 244 | 18.5 | 25.8 | 65.0 | 78.2 | 269 | 27.5 | 38.3 | 101.8 | 122.0 |

| up to the 90%, s | computing | core | host | lookups | storage | other ranks | disk |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `product` | 8.7 | 4.1 | 1.5 | 0.3 | 3.5 | 7.8 | 0.1 |
| `ids` | 11.9 | 5.9 | 2.9 | 0.7 | 5.7 | 11.3 | 0.1 |

| the last node, s | slower processor | more work | more core | more host |
| --- | ---: | ---: | ---: | ---: |
| `product` | 6.2 | 8.3 | 22.0 | 11.3 |
| `ids` | 10.2 | 9.4 | 36.0 | 23.5 |

**What stands in the way is the tail: 39 of 78 s, and 64 of 122.** At the pace of the first 90% of the machines, the jobs would have taken about 45 and 66 s.
The last node mostly waits for a core or its host. One machine was the last in over a third of the operations, but without it the next would have been only 8 and 14 s earlier in all.
So exclusions cannot close the gap ([slow-nodes.md](slow-nodes.md#among-many-busy-machines)). Rounds in which idle ranks take over work could, as the output and the verification do. That is not built.

The same `product` took **136 s** on these machines with commit `a240a3ce`, which excluded slow nodes twice. Both runs have the same `digest` and `numbering_digest`.

## The main job with the sweep split

The input of the next section, on another 400 machines, with commit `5ef7fc99`. Each job ran once, with default settings, from fresh parts in the page cache, and gave the known 1.2 billion states.
The digest of the first was not fetched. The trace of one of the 380 workers is missing.

| | breadth-first | `--numbering sharded` | limit, breadth-first |
| --- | ---: | ---: | ---: |
| first uploaded byte to a verified result, s | **84** (115 before) | **188** | about 10, counted below |
| uploads finished by 50%, 90% and all machines, s | 3.7, 4.2, 7.4 | 10.6, 11.8, 29.5 | |
| a core of the first 90% of the uploaders: busy, stolen, idle, s | 2.4, 0.3, 0.9 | 7.0, 1.2, 2.1 | |
| collective operations | 310, of which 26 in a recovery | 343 | 150 |
| processor time of a rank after the upload, s | 10.0 (13.2) | 21.0 | 1.5 |
| sent by a node after the upload, MB | 515 (1,039) | 1,552 | 350 |

The last uploader of each job had lost 3.9 and 19.2 s of each core to its host. Single requests were not timed again.

| arrival, s | operations | 50% | 90% | last | end | sharded: operations | 50% | 90% | last | end |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| load, with any renumbering | 13 | 0.7 | 1.0 | 2.2 | 2.7 | 32 | 11.8 | 16.7 | 25.1 | 28.7 |
| reachability | 6 | 0.6 | 0.9 | 1.9 | 1.9 | 59 | 3.5 | 5.5 | 18.8 | 26.7 |
| index | 39 | 2.2 | 3.3 | 8.2 | 10.4 | 10 | 1.4 | 2.4 | 5.4 | 6.3 |
| rounds | 194 | 5.6 | 9.2 | 28.4 | 37.2 | 172 | 6.0 | 11.4 | 34.5 | 45.8 |
| the recovery | 26 | 1.8 | 2.7 | 6.7 | 7.6 | | | | | |
| output | 8 | 1.6 | 2.1 | 3.8 | 3.8 | 8 | 2.2 | 3.1 | 5.5 | 5.7 |
| verification, with any restoration | 24 | 6.0 | 7.1 | 10.2 | 11.8 | 62 | 26.0 | 29.5 | 38.2 | 42.1 |
| total | 310 | 18.5 | 26.2 | 61.4 | 75.4 | 343 | 51.0 | 68.6 | 127.5 | 155.3 |

| up to the 90%, s | computing | core | host | lookups | storage | other ranks | disk |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| breadth-first | 9.8 | 3.8 | 1.3 | 0.4 | 2.7 | 8.3 | 0.1 |
| sharded | 20.7 | 12.3 | 4.7 | 3.8 | 8.2 | 18.9 | 0.2 |

| the last node, s | slower processor | more work | more core | more host |
| --- | ---: | ---: | ---: | ---: |
| breadth-first | 3.5 | 9.6 | 18.9 | 13.6 |
| sharded | 3.3 | 17.6 | 34.0 | 25.8 |

What stands in the way now:

1. **The tail is 35 of 75 s,** as large a share as before. Bytes halved and processor time fell by a quarter, and the last node still waits for a core or its host.
2. **An exclusion that did not pay.** A slow node was excluded after round 15 of 19. The recovery cost 7.6 s, with 19 s of work left. The rule ignores how much is left.
3. **Splits take 19 s in 84 exchanges,** for 2.2 s of a rank's processor time. Trees take 4.5 s for 0.4, and path hashes 5.2 s for 0.3. These are now bound by exchanges, at about 100 ms each.
4. **A sharded input pays 104 s more:** 24 in the upload (18 of them for one machine), 26 to renumber, 25 in reachability, and 26 to restore and check the numbering. Its trees send four times the bytes.

**The rebuild.** We killed five of the nine voters of the idle cluster. A status was answered again after 38 s, and 395 nodes were healthy after 42. The coordinator logged no node as down.

## The main job before the sweep split

`generate product --states 2000000000 --reduction 1.7 --seed 9`, a seed that nothing was tuned on, as 400 edge lists on 400 virtual machines of 2 cores and 8 GiB.
Each engine ran once, the old one first, on the same machines and with default settings. Both gave the known 1.2 billion states and the same digest.

| | hash rounds and batches (`9585340`, with the new trace columns) | sweep rounds (`48ee33de`) | limit |
| --- | ---: | ---: | ---: |
| first uploaded byte to a verified result, s | **201** | **115** | about 10 |
| of that, until the job was accepted | 14 | 20 | |
| rounds; collective operations | 761; 1,148 | 19; 251 | |
| processor time of a node after the upload, s | 49 | 43 | 3 |
| sent by a node after the upload, MB | 972 | 1,039 | 350 |
| workers | 400 | 380 | |

**The limit** adds three times, because the machines' network runs on their cores. It is an estimate from rates that were measured apart from the job.

| resource | count | rate | s |
| --- | --- | --- | ---: |
| processor | 0.84 µs a state, upload included: the bytes, random reads and sorted keys of a lean engine | 800 cores | 2.1 |
| network | 80 bytes a state: input and output stored with parity and read once, and 45 of keys and changes | 80 MB/s a machine | 5 |
| barriers | 150 exchanges | 19 ms on idle machines | 2.9 |

### Upload and single requests

| | 50% of the machines, s | 90% | 99% | last | a core of the first 90%: busy, s | stolen | disk | idle |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| old | 6.4 | 6.4 | 9.0 | 11.8 | 3.5 | 0.6 | 0.0 | 2.0 |
| new | 8.5 | 11.1 | 15.0 | 18.8 | 5.4 | 0.8 | 0.2 | 1.1 |

The last five uploaders of the new run lost 6 to 8 s of each core to their hosts. All its uploaders spent 6 s in the kernel, against 1 s in the old run. We suspect that the first job
had pushed the parts out of the page cache, so the two rows do not compare the programs. With fresh parts on 100 machines, the new upload was accepted after 5.5 s and the old one after 6.9.

`dfamin status` during the new job, 100 times from one machine: 228 ms typical, 724 ms for the 99th, 740 ms at most.

### The phases with sweep rounds

[docs/reference/tracing.md](../docs/reference/tracing.md#the-long-tail) defines the columns. They are seconds, summed over the operations of a phase. `index` builds the sweep graph and the regions.
`end` minus `last` is the sending and decoding after the last arrival; what is sent before that shows as waiting for a `core`.

| arrival | operations | 50% | 90% | last | end |
| --- | ---: | ---: | ---: | ---: | ---: |
| load | 13 | 0.6 | 0.9 | 2.4 | 2.9 |
| reachability | 10 | 0.2 | 0.3 | 0.8 | 1.1 |
| index | 42 | 2.7 | 4.2 | 11.3 | 14.0 |
| rounds | 154 | 10.9 | 18.4 | 45.2 | 54.0 |
| output | 8 | 1.9 | 2.9 | 6.2 | 6.8 |
| verification | 24 | 9.8 | 11.5 | 14.7 | 15.9 |
| total | 251 | 26.1 | 38.3 | 80.6 | 94.7 |

| up to the 90% | computing | core | host | lookups | storage | other ranks | disk | steal |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| load | 0.1 | 0.1 | 0.1 | 0 | 0.3 | 0.3 | 0.0 | 0.3 |
| reachability | 0.1 | 0.0 | 0.0 | 0 | 0 | 0.1 | 0 | 0.1 |
| index | 2.1 | 0.4 | 0.1 | 0 | 0.0 | 1.5 | 0.0 | 1.2 |
| rounds | 7.1 | 3.2 | 0.5 | 0 | 0.0 | 7.6 | 0.0 | 5.4 |
| output | 0.9 | 0.6 | 0.1 | 0.3 | 0.0 | 1.0 | 0.0 | 0.6 |
| verification | 2.6 | 2.0 | 1.3 | 0.9 | 2.8 | 1.9 | 0.0 | 1.7 |
| total | 12.9 | 6.4 | 2.1 | 1.2 | 3.1 | 12.5 | 0.1 | 9.3 |

| the last node | slower processor | more work | more core | more host | more lookups | more storage |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| load | 0.0 | 0.2 | 0.3 | 1.3 | 0 | -0.1 |
| reachability | 0.1 | 0.1 | 0.2 | 0.2 | 0 | 0.0 |
| index | 1.0 | 1.6 | 3.2 | 2.9 | 0 | 0.0 |
| rounds | 3.8 | 5.7 | 16.9 | 8.0 | 0 | 0.0 |
| output | 0.4 | 0.5 | 2.3 | 1.0 | 0.0 | 0.0 |
| verification | 1.2 | 0.5 | 2.1 | -0.6 | 0.4 | 1.3 |
| total | 6.4 | 8.6 | 25.0 | 12.8 | 0.4 | 1.2 |

### The phases with the old engine

| arrival | operations | 50% | 90% | last | end |
| --- | ---: | ---: | ---: | ---: | ---: |
| load | 13 | 1.0 | 1.5 | 2.6 | 2.9 |
| reachability | 10 | 0.4 | 0.5 | 1.1 | 1.4 |
| index | 10 | 1.1 | 1.5 | 4.1 | 4.3 |
| rounds | 1000 | 11.8 | 26.8 | 105.3 | 151.4 |
| output | 13 | 2.5 | 3.4 | 5.9 | 6.6 |
| verification | 102 | 6.9 | 8.6 | 15.8 | 20.4 |
| total | 1148 | 23.6 | 42.3 | 134.8 | 187.0 |

| up to the 90% | computing | core | host | lookups | storage | other ranks | disk | steal |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| load | 0.1 | 0.2 | 0.2 | 0 | 0.5 | 0.5 | 0.0 | 0.4 |
| reachability | 0.3 | 0.1 | 0.0 | 0 | 0 | 0.1 | 0 | 0.1 |
| index | 0.9 | 0.1 | 0.0 | 0 | 0.0 | 0.4 | 0.0 | 0.3 |
| rounds | 8.0 | 3.6 | 0.7 | 0 | 0.1 | 14.4 | 0.2 | 16.0 |
| output | 0.9 | 0.7 | 0.1 | 0.6 | 0.0 | 1.1 | 0.0 | 0.6 |
| verification | 2.3 | 1.0 | 0.5 | 2.6 | 0.3 | 1.9 | 0.0 | 1.9 |
| total | 12.6 | 5.6 | 1.5 | 3.3 | 0.9 | 18.4 | 0.2 | 19.2 |

| the last node | slower processor | more work | more core | more host | more lookups | more storage |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| load | 0.0 | 0.1 | 0.7 | 1.0 | 0 | -0.2 |
| reachability | 0.2 | 0.1 | 0.2 | 0.3 | 0 | 0.0 |
| index | 0.5 | 0.4 | 0.9 | 1.2 | 0 | 0.0 |
| rounds | 3.4 | 27.3 | 39.6 | 23.3 | 0 | -0.1 |
| output | 0.2 | 0.2 | 2.4 | 0.7 | -0.1 | 0.1 |
| verification | 0.2 | 1.1 | 2.0 | 2.4 | 3.2 | 0.1 |
| total | 4.5 | 29.1 | 45.9 | 28.7 | 3.1 | -0.1 |

## What stood in the way then

1. **The tail: 42 of 95 s.** The 90th percentile reaches the operations after 38 s, and the last node after 81. The last one mostly waits for a core or for its host (38 s more than the median), and it is
   another machine each time: without the worst 5%, chosen in hindsight, a replay of the trace still takes 69 s of those 81. So excluding more machines cannot remove it. Each step costs three to six times its median
   processor time. Only less work, fewer steps, or work that moves within a step can.
2. **Bytes, which cost cores.** A node sends 198 bytes a state, where 100 machines send 157, probably because the routes relay more. The keys and replies of the splits are a third of that. A mean rank
   waits 6.4 s for a core, half as long as it computes.
3. **Processor time: 8 µs a state.** The splits take 26 s of the wall time, closures 13, regions 13, the changes 10 and the verifier's sweep 12.
4. **The verifier's sweep waits** for 7 of its 9 s: for lookups, which background threads make and the table partly counts as storage, and for cores. The busiest node answers twice the mean.

The new engine removed the operations (78% fewer), and with them 92 s. It did not reduce the processor time or the bytes, and those are next.

## On 100 machines

500 million states, single runs on two sets of machines.

| input | engine | s | rounds | operations | the slowest node's delay, s |
| --- | --- | ---: | ---: | ---: | ---: |
| `product` | `9585340` | 101 | 293 | 984 | 6 |
| `product` | `dcd175b7` | 72 | 21 | 269 | 25 |
| the second independent generator | `dcd175b7` | 96 | 31 | 344 | 30 |

- **Wrong guess:** from the first run we concluded that leaving out slow machines gains at most 7%. The next set had one machine whose host took half of its time, and it cost 10 s net. That led to the
  rule of [slow-nodes.md](slow-nodes.md). On 400 machines the rule reached its cap of 20 nodes; whether that helped is not measured.
- The second generator spent 12 s in reachability, and 20 rounds on 0.03% of its blocks. Neither was run again at that size.

## On one machine

`bench/main_job.py --states 24000000 --nodes 16 --repeats 1 --seed 41` (family `ids`), on an idle machine of 32 cores, in three alternating runs. Barriers are almost free there, so it shows
the processor time alone: **the new engine is no faster,** where the target is twice as fast.

| | job, s | rounds | upload | reachability | index | the rounds | output | verification | MB sent by a node |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0.4.0 | 9.02, 9.00, 9.05 | 619 | 1.5 | 0.2 | 0.6 | 3.9 | 0.8 | 1.7 | 217 |
| `c006214a` | 9.11, 8.85, 9.55 | 13 | 1.1 | 0.4 | 0.8 | 3.1 | 0.7 | 2.6 | 264 |

The phases are medians in seconds; `reachability` now includes the sweep graph. The verifier's 0.9 s cancel what the rounds gain.

With the sweep split (`af7e9a85`) and seed 43, three alternating runs took 7.89, 7.75 and 8.00 s against 9.34, 9.48 and 9.84: **1.2 times faster,** where the target is 2.
The rounds take 2.3 s against 4.2, and the verification 2.3 s against 1.8.
