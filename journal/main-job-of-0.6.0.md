# The main job of 0.6.0

## Questions for real machines

1. **What uses the cores for which the last node waits?** One machine has neither the tunnel nor the host. A profile of whole machines during a job can tell, and 100 with
   5 million states each are the fewest whose routes have two hops. The same run shows whether the larger write quorums and the read-back of 0.6.0 cost time.
2. **Which changes to the engine pay where operations and bytes have their real price?** The same 100 machines, while there is time to act on the answer. Then 400, because lookups, routes and gathers on one rank follow the node count.
3. **Is the main job 1.5 times as fast as with 0.5.0?** 400 machines, 2 billion states, three inputs, both programs on the same machines. One result is also downloaded.

## Against 0.5.0 on 400 machines

**Two inputs now take under 60 s. The factor of 1.5 was missed, and the sharded input gained nothing.** Each figure is a single run of 2 billion states on the same virtual machines of 2 cores and 8 GiB,
on a new cluster with default settings, from edge lists in the page cache. 0.5.0 ran first. `product` has a seed that nothing was tuned on. Both programs gave the same digests and the known sizes.

| | second generator's `ids`: 0.5.0 | `af4fff4c` | `product`: 0.5.0 | `af4fff4c` | sharded: 0.5.0 | `af4fff4c` |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| first uploaded byte to a verified result, s | 127 | **56.5** | 83 | **46.3** | 114 | **116** |
| recoveries from broken links of the machines | 3 | 0 | 1 | 0 | 0 | 0 |
| **the last epoch, which had no fault, s** | 62.8 | 48.0 | 57.6 | 38.3 | 93.1 | 95.4 |
| uploads ended by 50%, 90% and all machines, s | 4.3, 4.7, 11.6 | 4.9, 5.1, 6.5 | 4.2, 4.3, 5.1 | 4.4, 4.6, 5.7 | 10.9, 11.3, 16.7 | 10.9, 11.3, 15.8 |
| collective operations | 269 | 243 | 228 | 204 | 306 | 263 |
| processor time of a rank, s | 11.0 | 9.9 | 7.9 | 7.2 | 18.4 | 15.7 |
| sent by a node without storage, MB | 636 | 561 | 425 | 404 | 1,005 | 885 |
| peak memory of the mean node, MB | 974 | 906 | 893 | 815 | 1,664 | 1,568 |

The first row flatters the new program, because only 0.5.0 met broken links. The last epochs differ by factors of **1.3, 1.5 and 1.0**; with the new program's uploads added to both, by 1.3, 1.4 and 1.0.
The limit is about 10 s, as [counted before](where-the-time-goes.md#the-main-job-before-the-sweep-split). All 400 machines then downloaded their parts of `product` in at most 3.4 s, and the parts' digests added up to the job's.

The sharded job lost in its verification, which took 38.8 s against 29.2, although it computed less. That phase began when the [wide copy](../docs/design/wide-copies.md) of the input did, 60 s after the submission.
We suspect that copy, but did not run the job without it, and three machines had reported broken links just before. The other two jobs ended before their copies began, so **no figure here includes a complete wide copy.**

## Where the time goes

The second generator's `ids` with `af4fff4c`, on 377 workers. [tracing.md](../docs/reference/tracing.md#the-long-tail) defines the columns. Single requests were not timed again.

| arrival | operations | 50% | 90% | last | end |
| --- | ---: | ---: | ---: | ---: | ---: |
| load | 13 | 0.487 | 0.687 | 1.246 | 1.38 |
| reachability | 50 | 2.815 | 3.819 | 7.092 | 8.493 |
| index | 10 | 1.005 | 1.424 | 2.738 | 3.013 |
| rounds | 141 | 5.907 | 8.986 | 18.344 | 22.702 |
| output | 8 | 1.982 | 2.429 | 3.343 | 3.37 |
| verification | 21 | 6.293 | 7.031 | 8.803 | 8.999 |
| total | 243 | 18.488 | 24.376 | 41.565 | 47.957 |

| up to the 90% | computing | core | host | lookups | storage | other ranks | disk | steal |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| load | 0.069 | 0.125 | 0.059 | 0 | 0.21 | 0.224 | 0 | 0.074 |
| reachability | 2.352 | 0.312 | 0.04 | 0 | 0.011 | 1.103 | 0.002 | 0.219 |
| index | 0.756 | 0.196 | 0.019 | 0 | 0 | 0.453 | 0.002 | 0.108 |
| rounds | 4.211 | 1.397 | 0.117 | 0 | 0.005 | 3.257 | 0.015 | 0.95 |
| output | 0.86 | 0.631 | 0.081 | 0.351 | 0.014 | 0.491 | 0.008 | 0.221 |
| verification | 1.471 | 1.37 | 0.499 | 0.027 | 2.817 | 0.847 | 0.003 | 0.566 |
| total | 9.72 | 4.031 | 0.815 | 0.378 | 3.058 | 6.374 | 0.03 | 2.139 |

| the last node | slower processor | more work | more core | more host | more lookups | more storage |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| load | 0.011 | 0.087 | 0.11 | 0.035 | 0 | 0.515 |
| reachability | 1.068 | 1.145 | 1.476 | 0.594 | 0 | -0.006 |
| index | 0.32 | 0.487 | 0.806 | 0.12 | 0 | -0 |
| rounds | 1.571 | 3.055 | 6.262 | 1.53 | 0 | 0.019 |
| output | 0.219 | 0.271 | 0.47 | 0.088 | 0.293 | 0.021 |
| verification | 0.302 | 0.235 | 1.316 | 1.186 | 0.067 | -0.597 |
| total | 3.492 | 5.281 | 10.44 | 3.553 | 0.36 | -0.049 |

| step | target, s | 0.5.0, last epoch or job | now | entry |
| --- | ---: | ---: | ---: | --- |
| reachability | 5 | 16.1, of which about 3 were repeated | 8.5 | [tree-graph.md](tree-graph.md) |
| rounds | 20 | 26.9 | 22.7 | [round-operations.md](round-operations.md), [wide-rounds.md](wide-rounds.md) |
| verification | 5 for its sweep | 15.1 | 9.0, with a sweep of 6.7 | [lookup-messages.md](lookup-messages.md) |
| renumbering the sharded input | half | 24.0 | 21.6 | [renumbering-locality.md](renumbering-locality.md) |

## What stands in the way

**Processor time on the slowest machine.** The last node arrives after 41.6 of the 48 s, and an exchange without data now costs only 25 to 45 ms. A step takes about 4.5 times a mean rank's processor time,
because the tunnel, the kernel and the host share the two cores. The profile is flat: on 100 machines its top entries were clearing fresh pages, with 2.7 s of a node's 24, and the codec of the messages, with 1.8.

| tried | result |
| --- | --- |
| Touching 1 GB in advance, with `warm_memory_mib` | 35.3 s against 39.1 on 100 machines, in single runs. It stays an option, since it raises the peak. |
| Leaving out more machines at the start | A replay of a job on 100 machines gained 25% in hindsight. Chosen by their uploads or their first operations, up to a fifth of them gained at most 7%. |
| No background thread of the allocator | Kept: 28% fewer futex calls in one local job. Its time was not measured by itself. |

**Wrong guess:** that the number of operations was the main cost. It was priced at 0.1 s each from traces in which every operation also computed.

## On one machine

`bench/main_job.py --nodes 16 --seed 9108 --no-download`, alternately, on an idle virtual machine of 32 cores, in seconds. All digests of an input agreed in their first six digits. The target was 1.25 times as fast.

| input | 0.5.0 | `a6847aac` | ratio of the medians |
| --- | --- | --- | ---: |
| `product`, 16 million | 3.56, 4.13, 3.86 | 3.88, 3.22, 3.40 | 1.14 |
| the same, sharded | 8.47, 8.50, 8.91 | 8.09, 6.78, 7.26 | 1.17 |
| `ids`, 16 million | 5.58, 5.62, 5.69 | 4.66, 5.28, 5.07 | 1.11 |
| the same, sharded | 7.86, 8.68, 8.14 | 7.51, 7.27, 7.03 | 1.12 |
| second generator's `ids`, 16 million | 4.14, 4.12, 4.15 | 3.62, 3.36, 3.26 | 1.23 |
| `sink`, 8 million | 8.08, 7.52, 7.46 | 7.66, 7.40, 7.44 | 1.01 |
| `mixed --depth 50000`, 12 million | 4.38, 4.25, 4.58 | 3.06, 3.37, 3.65 | 1.30 |

- The first version, `a951e53`, took 11.35, 10.70 and 9.75 s for `ids`, against 4.08, 4.22 and 4.08 in a later series.
- `sink` with 9 million states took 14.2 and 12.3 s with 0.4.0, and 13.2 and 12.4 with 0.5.0. So the earlier factor of 1.7, at 12 million, did not recur. Its cause is not confirmed; we suspect the writeback of the generated parts.
- `minimize` of `6cbcbc38` took 1.02 times as long as 0.4.0 on one thread, and 1.11 times on 16: geometric means over 14 inputs of up to 2.4 million states, with three alternating runs each. The worst ratios were 1.24 and 1.41. **That target was missed.**
- One node took 279, 249 and 251 s for a billion states, of which 64, 52 and 51 generated and uploaded them. The target is 180.
