# Enforcing the memory limit

## The problem
`memory_limit_mib` only fed an estimate. For a trie of 40,000 states and 4,096 symbols the estimate was 30 MiB and the peak
689 MiB. Where nodes were killed at their limit and restarted, one such job was retried for ever. The cause of that peak is the
search for reachable states, which expands rows that compress to a few bytes; jumps and batches exceeded the limit on other inputs.
No estimate covers code that keeps changing, so the limit belongs in the allocator.

## Options
Only the last was built.

| option | why not |
| --- | --- |
| RLIMIT_AS or RLIMIT_DATA | They fail whichever thread comes next, also the one that renews the lease, and count address space. |
| a thread that watches the resident size | It is too late for one large allocation, and cannot stop a rank in the middle of a phase. |
| a counter in each allocation and each free | It misses what the allocator retains, which is all freed memory of the last minute. |
| a budget parameter in each data structure | Every new structure could forget it. |
| **a credit, renewed by measuring** | |

A thread reports its allocations in sums of 64 KiB, so `operator new` costs one thread-local addition and one comparison more.
Each report takes from a shared credit of at most 128 MiB, or a 16th of the limit if that is more. When that is spent, the budget measures the larger of jemalloc's
`stats.resident` and the kernel's resident size: the first has untouched pages, the second stacks and the rest of huge pages.
Freed memory is purged only when it is in the way, which keeps the gain of retaining it (`scaling.md`).

In a profile of 3 million `ids` states on two nodes, the accounting had 0.04% of the samples, and all of jemalloc 1.2%.

Only ranks and the receipt of frames are refused. The other threads serve leases, storage and the API, and have not been
written to survive an exception at any allocation. A rank's large allocations are refused at 85% and its small ones at 92%, so
the exception almost always comes from bulk data.

Peak resident MiB of the largest node, in single runs:

| input | nodes x limit | 0.1.0 | now |
| --- | --- | ---: | --- |
| trie, 40,000 x 4,096 | 3 x 512 | 689 | 281, complete |
| trie, 1.5 million x 256 | 3 x 512 | over the limit | 439, `failed` with the figures after 3 s |
| chain, 1 million states of depth 5,000 | 3 x 512 | over the limit | 337, complete |
| `random`, 400,000 states, 4 threads | 1 x 600 | 917 | 232, complete |

The large trie would fit if the search expanded rows on demand. Its threads read each other's rows in place, so that was not built.

## No job after `bad_alloc`
Under RLIMIT_AS, later jobs failed with "Resource temporarily unavailable". It was no leak: jemalloc never unmaps, so its heap
filled the address space, and no thread could get a stack. An extent hook now leaves 128 MiB unmapped.

## Fail or stall
Failing frees the input, so it must never follow from a fault. A job fails only after the smallest batches did not fit on every
node of the cluster. A refusal by the kernel, or a killed node, may be one bad machine, and only stalls the job. The count of losses
is in the job record, because a job that gets nodes killed gets coordinators killed too. Our first version kept the pause itself
in the coordinator, and each successor skipped it.

## The estimate
It was 400 bytes a state and 22 a patch, up to 11 a transition. With the limit enforced, a high estimate only refuses jobs that would
have run, so it now aims at the mean: 270 bytes a state, 11 a patch, and the compressed input. The figures are MB on two nodes of two
threads and 8 GiB together; measured is the peak of jemalloc's `stats.active`, sampled every 4 ms, in single runs.

| input | states | old estimate | new estimate | measured |
| --- | ---: | ---: | ---: | ---: |
| `ids` | 4 million | 2,189 | 1,409 | 1,290 |
| intrusion detection, independent generator | 4 million | 1,925 | 1,267 | 1,124 |
| 30% of the transitions into a sink | 2 million | 2,503 | 1,816 | 1,805 |
| the same | 10 million | 12,685 | 9,250 | 9,066 |
| `random` | 2 million | 2,548 | 2,288 | 1,159 |
| `counter`, one thread a node | 2 million | | 585 | 465 |
| chains | 2 million | | 1,099 | 1,927 |
| mixed Emerging Threats rules, 256 symbols | 550,000 | 944 | 625 | 556 |
| Snort rules with bounded repeats, 256 symbols | 317,000 | 1,012 | 674 | 520 |

The estimate for 10 million is computed from the patches per state of the smaller input. Chains exceed theirs because batches grow
with the available memory: a million states ran within 3 x 337 MiB.

The search can need 4 bytes a transition, but an input in breadth-first order skips it, and admission cannot know that. So that figure
chooses the number of nodes, and refuses nothing.

## The estimate with scratch files
With the rows and the index on disk, the estimate is the larger of two phases. The figures are peak bytes a state of jemalloc's `stats.active` on the
larger of two nodes with two threads, with everything spilled and batches of 1/16, in single runs. They include the node itself, which adds 3 for 20 million
states and about 25 for 3 million.

| input | million states | patches a row | search | rounds | jump | verification | estimate |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `ids` | 20 | 6.3 | none | 72 | none | 73 | 113 |
| `ids --depth 50000`, forced jumps | 12 | about 6 | none | 76 | 109; 151 with exact depths | 45 | 112 |
| IDS, first independent generator | 20 | 4.6 | none | 66 | none | 22 | 109 |
| IDS, second independent generator | 20 | 1.9 | 33 | 63 | none | 38 | 104 |
| chain, first independent generator | 4 | 18 | 299 | 170 | 301 | 36 | 288 |
| sink, the same | 3 | 44 | 228 | 134 | none | 50 | 288 |
| `random` | 1 | 64 | 311 | 132 | none | 123 | 368 |
| `layered`, 256 symbols | 0.5 | 256 | 1,191 | 293 | none | 486 | 1,232 |

Wrong guesses, each found by running inputs at exactly the limit that `dfamin estimate` names:
- One byte a patch, since the index spills. The search does not, and incompressible rows failed in it.
- 90 bytes a state, from the rounds. Deep `mixed` inputs failed in their jump, and large `ids` inputs take a jump too. Skipping a jump for lack of
  memory would change the block numbers.

So the estimate no longer aims at the mean: a refusal comes at once and keeps the upload, while a failure frees it. Covering exact depths too would refuse 2 billion IDS states on 40 machines
of 8 GiB, which have 130 bytes a state after the slack.

`mixed --depth 3000 --numbering sharded` with 5 million states still fails at its least limit, and at 1.4 times that: its exact depths take 210 bytes a state.

A rank's buffers for one chunk are not in the estimate, because a term per rank would let another node lower what a cluster accepts. After a shortage a
job gets at most one rank per 64 MiB instead. A trie of 4,096 symbols still failed on two nodes of 95 MiB.

## Jumps at the least limit
Between rounds a rank held about 56 bytes a state, of which 16 were fingerprints, almost all 0. A jump now keeps only the others, and builds its
records one chunk at a time. These are single runs on two nodes of two threads, at the limit that `dfamin estimate` names. "After" includes the new
[search](reachability.md) for the depths, but the first three inputs also completed without it.

| input | million states | bytes a state | before | after |
| --- | ---: | ---: | --- | --- |
| `counter --depth 50000` | 5 | 102 | failed | complete |
| `literal --depth 50000` | 5 | 104 | failed | complete |
| chain, second independent generator | 6 | 104 | failed | complete |
| `mixed --depth 50000 --numbering hashed` | 5 | 108 | not run | complete |
| chain, first independent generator | 1.5 | 288 | complete after one shortage | complete after two |
| tangle, second independent generator | 1.5 | 360 | complete after one shortage | the same |
| `mixed --depth 3000 --numbering sharded` | 5 | 125 | failed | **failed** in its jump |

We did not profile the last input again. The likely cause is the search for exact depths, whose edges cannot spill: it adds about 50 bytes a state
and 6 a patch. Admitting that would take about 130 bytes a state for `ids`, which is all that 40 machines of 8 GiB have.

## Admitting the buffers for wide rows (withdrawn)
A trie of 8,500 states and 4,096 symbols is accepted on one node of 79 MiB. It failed on 104 MiB, and completed on 119. We subtracted buffers from each
node at admission: 64 bytes for each transition of a chunk beyond 2^18, and 8 KiB for each symbol beyond 256. Two such tries then completed at their least
limits, 131 and 170 MiB. But the rule refused `ids --symbols 4096` on five nodes of 135 MiB, where it completes. The shape alone does not tell the two apart.
Most failures were at one allocation of 16 MiB, which we did not identify; bounding that is the next thing to try.

## The margin of a small node and planning
Under 213 MiB, the budget leaves a node's services 32 MiB instead of 15%. Planning could subtract its 64 MiB from that lower share too, which makes 39 instead of 51 MiB
usable at a limit of 135, and nothing up to 96. We kept 85%: both amounts are for the same connections and buffers, and an idle node takes only 37 MiB. At 128 MiB,
the 45 MiB that planning counts leave 51 MiB of the job's share. A test checks that at least 48 remain at every limit from 128 MiB on.

## File pages that only start-up uses
After 0.4.0 a node grew by 5 to 7 MB, and a tiny job no longer fitted its 49.3 MB at a limit of 79 MiB. A node now calls `MADV_DONTNEED` on its read-only segments once
its services have started. After one tiny job on 3 nodes, RssFile fell from 27.2 to 22.1 MB on the largest node, and from 25.0 to 18.1 MB on the others (two runs after, one before).
Doing so before the services start gained only 2.4 and 3.9 MB. Doing so before each measurement would hide pages that return at once. The growth of the heap remains.
