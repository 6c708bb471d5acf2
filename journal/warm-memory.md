# Warm memory

## Problem
A virtual machine's host supplies a page when the guest first touches it. In a job of 20 million states of `product` on 4 local nodes of 2 threads, clearing fresh pages
was the largest entry of the profile: 8.5% of the nodes' processor time, or 3.8 ns for each of 3.4 GB. On 100 machines it cost about 2 ns a byte, at a peak of 250 to 340 bytes a state.
Freed memory is already reused ([machine-pauses.md](machine-pauses.md)), so the cost is that of the peak.

## Options
| option | verdict |
| --- | --- |
| slice and spill as under a low limit | Slices cost exchanges, and a scratch file touches as much fresh page cache. |
| touch the heap during the upload | The slowest nodes, which decide the time, have no idle core then. |
| **touch it while the node is idle** | Costs the job nothing. |

`warm_memory_mib` is 0 by default: an idle node that holds a gigabyte would surprise the operator of a shared machine, and the parts need page cache.
The periodic purge allocates that much, touches it, purges the rest and frees it, so the allocator needs no notion of a floor.

## A lower peak
The profile of `traffic-benchmark` misleads here: it lacks the nodes' allocator settings, and does not meter the verifier's threads. On a local cluster, `perf record -e page-faults` and
jemalloc's heap profile showed that the verifier touched 105 of a job's 237 bytes a state. Its two concurrent batches held almost all tasks of a rank.

Mean peak of a node in MB, for `product --states 24000000 --depth 250 --reduction 1.7 --seed 3` on 8 nodes of 2 threads, on an overloaded machine. Each row includes those above.

| change | runs |
| --- | --- |
| before | 759, 715, 693, 736 |
| requests of ancestors are freed early, and the forest is sized from the distinct states | 723, 609, 696: within the noise |
| **at least four batches** | 443, 448. Clearing pages fell from 11 to 13% of the processor time to 5.5%. A node sends 0.5% more. |
| the touched states of a split in groups, not in one growing array | 453. The rounds peak at 126 bytes a state in place of 133, but the verifier's first batch then decides. |

Generator B (9 million states, 3 nodes) was not tuned on, and fell from 568 to 446 MB in one pair of runs. Four batches in place of three have not run on separate machines, where each costs a message to every node.

## Measurement
The same local job, one run each on an overloaded machine, with equal digests. The two programs also differ in other commits, so only the share is comparable.

| `warm_memory_mib` | clearing pages, as a share of the job's processor time | peak resident size of a node |
| ---: | ---: | ---: |
| 0 | 8.5% | 823 to 897 MB |
| 1,000 | 0.35% | 1,087 MB |

It has not run on separate machines.
