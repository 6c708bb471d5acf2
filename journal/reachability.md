# Deep and wide searches

## Problem
The search is as deep as the automaton. With an exchange per level, `layered` took 18 ms a level on 400 machines, which made a
narrow round cost 45 ms against a target of 30. On `random`, half of the search's time went into a copy of all targets.

## Proof by order
One pass replaces the search if the numbering is a compiler's: 1 s for 2 billion `ids` states on 400 machines. A scrambled
numbering defeats it, so the first batch is small and ends the pass early.

## No barrier per level (0.1.0, removed)
We had first rejected this, because it needs point-to-point messages and termination detection. A tree wave that repeats all
targets made both simple: a datagram may be lost, and an empty wave proves termination. Each wave also renews a small
allowance of datagrams, so that a broken link silences the network, which the fault detector relies on.

| ms a level of `layered` | exchange per level | datagrams and waves |
| --- | ---: | ---: |
| 8 local nodes, busy machine | 0.11-0.26 | 0.02-0.06 |
| 8 local nodes of 4 ranks, idle machine, three alternating runs | 0.061-0.071 | 0.037-0.042 |
| 32 local nodes with a simulated hop of 1.5 ms | 5.9 | 0.9 |
| 400 machines, single runs | 18 | 1.4 |

Every rank receives every target of a wave, so a frontier of more than 4,096 states defeats it: layers of 5,000 states take
10 ms each on 400 machines. Within one process, a barrier is cheap and the search does not use datagrams.

## Long paths in 0.1.0
A slow search gives each state one successor and visits whole paths by doubling. Marking forward from the frontier suits
layered graphs. Following predecessors would die out, since about a third of the states have none on a given symbol.

The first version contracted the paths twice, to mark them and then to get depths. On 16 machines it took 10.4 and 14.6 s for
`counter` with 50 million states at depths 10 and 50,000, 6.1 and 9.7 s for `literal`, and 11.5 s for a `cycle` of 10 million.
Now the depths travel with the marks (c5c2fe0). `layered` defeats both choices of successor, so attempts back off 32-fold.

## Stored targets and shared visits
The search reads incompressible rows in their stored form. After a wide step, the ranks exchange their visited states, because
otherwise each sends nearly every state (9f0ff5a). That needs a bit for each state of the automaton on each rank, so a job with
more than 2^26 states and more than 32 ranks keeps only a lossy cache.

Seconds of the phase with 2 million states, as the range of three runs on a half-loaded machine:

| change | input | before | after |
| --- | --- | --- | --- |
| 9f0ff5a | `random`, 1 thread | 0.89-1.59 | 0.42-0.66 |
| 9f0ff5a | `random`, 4 threads | 0.55-0.58 | 0.19-0.21 |
| c5c2fe0 | `cycle`, 4 threads | 0.31-0.32 | 0.15-0.17 |

## Clusters in place of datagrams
On inputs from other generators, 0.1.0 still paid for each level: 228 s for chains with back edges (50 million states, depth
50,000, 16 machines). Nothing local identifies the one advancing edge among 19, so no choice of a successor helps. But without the
visited states, that automaton falls into 500 components, and a rank searches one of them in a fraction of a second.

So the search now groups the unvisited states by Borůvka's algorithm on sampled edges, and copies each group to one rank (de33d41).
The groups are only a placement: an edge between two of them is an ordinary remote target.

The figures are for 32 ranks in one process, with the encodings of a cluster and batches of 500,000 records. A gather or a broadcast
counts as half an exchange. Bytes are those of the busiest rank of each operation, per state of a rank. The old search ran
without datagrams, which on a cluster shortened a level from 6 to 4.5 ms. On 16 machines, the phase now takes 25 s on those chains
(a single run).

| input, 4 million states | exchanges before | after | bytes before | after |
| --- | ---: | ---: | ---: | ---: |
| chains with back edges, depth 20,000 | 19,430 | 382 | 264 | 156 |
| `mixed`, depth 50,000, hashed | 49,152 | 668 | 102 | 126 |
| `mixed`, depth 50,000, interleaved | 40,084 | 736 | 53 | 74 |
| `ids`, hashed | 674 | 388 | 12 | 18 |
| `ids`, interleaved | 598 | 356 | 19 | 25 |
| `counter`, depth 50,000 | 730 | 434 | 47 | 20 |
| `literal`, depth 50,000 | 318 | 506 | 38 | 43 |
| `fibonacci`, 3.5 million states | 466 | 582 | 39 | 21 |
| a two-way counter with random copies, depth 20,000 | 232 | 378 | 53 | 70 |
| a lattice, 1 million states, depth 5,000 | 3,214 | 3,342 | 768 | 362 |

Three inputs take more exchanges, because the first shortcut now waits for 128 steps instead of 16, so that shallow inputs try none.
A lattice still takes an exchange a level, and no longer has the datagrams. Its rounds take several exchanges a level, so we
accepted that for 250 fewer lines in the communicator.

What failed:

- **The rarest target as the successor**, counted per rank. It solved literals, but in `ids` it chose dead ends: copies of shallow states
  with one predecessor. Clusters solve both, so one path rule is left.
- **The symbol with the most votes.** In a two-way counter the votes of the two fronts cancel, and a symbol that stays can win.
  Up to six symbols are now drawn by their votes, and each is probed for 32 steps.
- **New priorities in each phase.** Single states then joined their large neighbours only half of the time: 14 phases instead of 6.
- **A plain size limit.** It left some components as two interleaved clusters, and the search took 4,194 exchanges. Heavy clusters now
  join if a tiny sample finds an edge between them, which it does not for clusters that follow each other.
- **Exact components** were not built: one accepting state that all chains share would merge them.

A component that is interleaved and more than twice a rank's capacity (four batches, or its equal share) is not moved. With 200 ranks
and batches of 100,000 records, the chains above took 20,616 exchanges; with batches of a million, 316.

## One bitmap for ranks that share memory
Any rank can expand any state if all claim targets in one bitmap, which needs no barrier per level. As the only search of `minimize`
it lost on wide levels, where the cache lines of the bitmap move between cores. It now takes over when over 1,024 levels seem to remain.
Milliseconds of the phase on 16 threads, as the range of three alternating runs:

| input | by levels | shared bitmap |
| --- | ---: | ---: |
| chains with back edges, 500,000 states, depth 5,000 | 159-386 | 43-49 |
| `random`, 500,000 states | 18-21 | 32-161 |
| `layered`, 300,000 states, depth 1,000 | 18-30 | 38-43 |

## Wide rows
The search copied the distinct targets of every row that inherits from another, which admission did not count. A row with more than
64 of them is now stored as its differences from a full row. For a trie of 500,000 states and 256 symbols, the peak memory of
`minimize` fell from 572 to 208 MB.

## Incompressible rows
With 80 million states of a sink automaton on 16 machines, the phase took 18 s, half of it to decode and copy the rows. The engine no longer
repeats the upload's check of the patches, and decodes symbols without a branch. On 8 million states that took 9 to 14% off the
phase's processor time, in three side-by-side runs. The verifier still checks the patches.

## An in-degree forest
The second independent generator numbers its rule sets only about breadth-first. With 2 billion states on 400 machines, the search took 378
exchanges and 36 s. The plan was one forest in place of all shortcuts. A sequential model counted the steps that remain if a visit to a root
visits its tree:

| parent of a state | that generator's `ids` | the same, sorted by targets | `ids`, hashed | `mixed`, hashed | chains with back edges | a two-way counter |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| none: levels | 315 | 315 | 628 | 20,002 | 10,001 | 10,000 |
| the lowest predecessor, if lower | 158 | 224 | 531 | 17,965 | 9,975 | 7,427 |
| the lowest predecessor | 17 | 245 | 358 | 14,989 | 9,989 | 6,194 |
| that on the first of 8 symbols; best of three choices | 162 | 222 | 593 | 19,993 | 9,980 | 1,315 |
| **that of greatest in-degree** | 10 | 10 | 5 | 13,327 | 9,986 | 6,200 |

So the forest solves rule sets in any numbering, and **replaces neither paths nor clusters**. Each layer of a threshold counter has a cycle of
parents of its own, and back edges lead the parents away from the start. Clusters alone solve the two-way counter too, but with 317 bytes a state
against 38. We kept all three. What went is the second implementation of pointer jumping, the two tree builders of the depths, and the copies of whole
rows (all last in e796075).

Exchanges / bytes sent / peak bytes a state, on 16 ranks unless stated, as single runs:

| input | before | after |
| --- | --- | --- |
| that generator's `ids`, 2 million states | 222 / 1 / 137 | 63 / 9 / 80 |
| the same with 9 million, on 200 ranks | 284 / 1 / 194 | 64 / 10 / 84 |
| the same with 2 million, sorted by targets | 253 / 1 / 136 | 64 / 12 / 80 |
| `ids`, sorted by targets | 174 / 4 / 290 | 143 / 9 / 77 |
| that generator's `chain`, 20 million, on 48 ranks | 809 / 7 / 116 | 174 / 10 / 78 |
| its `sink`, 2 million | 201 / 8 / 50 | 124 / 39 / 166 |

The last one loses bytes: it has 50,000 small cycles, and its frontier grows so late that the search looks endless. It sent 69 until a search that
still accelerates got no second forest. `ids` needs a second one for its last 2% or less, so with 9 million sorted states on 32 ranks it takes 141
exchanges, and 182 with `--reduction 1000`.

A forest costs a rank about 1 µs a state,
so the search waits longer for it the more states a rank has. At 25 million, a rule set ends first.

- **In-degrees** come from a sample of two targets a state, rounded to a power of two. Equal keys let a row skip its inherited targets.
- **Cycles are cut first**, in five steps. One pointer jumping that also closes the cycles would be shorter, but a link can pass around a cycle before it
  closes. Its length is then no distance, and a parent could get a greater depth than its child.
- **Hot ancestors** cost one request per rank and step, because a lookup sends each key once.

## Patches in place of rows
A row whose reference is visited adds only its patches, so `ForwardEdges` now keeps those. Nanoseconds / peak bytes a state of the search on one thread of a
loaded machine, as single runs:

| input | whole rows | patches | with grouped prefetches, and whole rows where they inherit little |
| --- | --- | --- | --- |
| the second generator's `ids` | 317 / 132 | 39 / 21 | 48 / 22 |
| its `sink` | 236 / 44 | 558 / 49 | 300 / 54 |
| `ids`, hashed | 602 / 264 | 1,035 / 73 | 408 / 79 |
| chains with back edges | 628 / 107 | 1,737 / 174 | 401 / 113 |

## One search
Reachability had a level search, a shared bitmap, a forest, paths and clusters, and the depths had a search of their own: 2,331 lines. Now one search
serves both, with two shortcuts, in about 1,850. The shared bitmap, the paths, the second search and the cutting of cycles were last in a0e85e7.

### Contraction does not replace the clusters
The first plan was one shortcut: contract each cycle of parents, let it choose an entering edge, and repeat, as Edmonds' algorithm does. A sequential model
counted the steps that remain after 1 / 8 such phases, on 1 million states:

| parent | chains with back edges | tangle | two-way counter | `mixed`, hashed |
| --- | --- | --- | --- | --- |
| of greatest in-degree | 9,973 / 9,981 | 11,353 / 7,365 | 5,688 / 958 | 13,323 / 2 |
| random | 9,982 / 9,982 | 6,067 / 6,391 | 2,131 / 10 | 13,223 / 415 |

It solves neither of the first two, so it would have been a third shortcut. We did not build it.

### Results
Exchanges / bytes a state on 16 ranks unless stated, with 1 or 2 million states, as single runs:

| input | reachability before | after | exact depths before | after |
| --- | --- | --- | --- | --- |
| second generator's `ids`, 24 million states, 200 ranks | 112 / 11 | 49 / 12 | | |
| the same with 2 million | 64 / 8 | 49 / 14 | 104 / 15 | 103 / 14 |
| `ids`, hashed | 82 / 28 | 61 / 39 | 68 / 69 | 119 / 86 |
| `literal` | 178 / 32 | 70 / 37 | 79 / 29 | 78 / 28 |
| `mixed`, interleaved | 888 / 24 | 497 / 23 | 252 / 24 | 191 / 18 |
| second generator's `chain` | 235 / 8 | 112 / 9 | 132 / 7 | 131 / 7 |
| its `sink` | 126 / 39 | 102 / 44 | 151 / 98 | 107 / 77 |
| its `tangle` | 1,855 / 82 | 380 / 208 | 1,465 / 956 | 220 / 544 |
| chains with back edges | 373 / 87 | 229 / 145 | 317 / 276 | 136 / 163 |
| two-way counter, 50 states wide | 340 / 34 | 344 / 202 | 1,741 / 1,039 | 402 / 610 |
| the same, 500 wide, 3 million states, 100 ranks | 307 / 96 | 178 / 225 | | |
| lattice, 500,000 states | 1,337 / 76 | 1,302 / 318 | 351 / 934 | 243 / 673 |

Whole jobs were not timed. The processor time of the first line rose from 882 to about 1,000 ns a state on a loaded machine. Branch-free pointer jumping gained nothing.

| part | verdict |
| --- | --- |
| order proof | Kept: 7 exchanges and 73 ns a state on a real rule set, where a forest takes about 50 and 750. |
| known states | Kept. Without them `random` sends 118 bytes a state in place of 24, and takes 1,190 ns in place of 542 on one thread. |
| clusters | Kept: nothing else solves the chains. Large ones no longer join beyond a rank's capacity, so they now also solve the tangle and narrow counters, one cluster at a time. |
| paths | Replaced by random parents and clusters. That is a loss for the narrow two-way counter: its whole job sends 661 bytes a state in place of 556, and on 100 ranks the slowest ranks' processor time in the search is 4.5 times as long. |
| shared bitmap | Deleted. On 16 threads, the slowest ranks' processor time in the search about doubles for `mixed` and both chains. |
| cutting cycles | A link now carries its hottest ancestor, and ends when that occurs twice. It has 20 bytes in place of 12, and saves 11 exchanges or more. |

### Chains with a common end
The exact depths start from the tree of reachability. If one chain is delayed, the search enters it through its end, that tree is useless there, and the depths take an
exchange a level. This happened for 10 of 16 seeds of twelve chains of 6,000 states. Copying the frontier into the clusters, and joining the last small clusters,
left two seeds with about 2,400 exchanges. Nothing bounds this case: the exact search has no clusters, because a jump has no memory for them.

### Memory of the exact depths
Peak bytes a state before / after, on 6 ranks with batches of an eighth of the states: the second generator's `ids` 63 / 54, hashed `mixed` 83 / 71, hashed `ids`
112 / 103, chains with back edges 182 / 145. The part that varies is `ForwardEdges`, which cannot use scratch files.

## The search on the sweep graph
On 100 machines, 500 million states of the second generator's `ids` (B) spent 12.4 s of 96 in the search. It decoded the rows and built a forest, and the
sweep rounds then did both again. Now the graph comes first, one doubling carries both forests in a link of 28 bytes, and a search runs from root to root.

All figures are single runs on 9 million states and 16 ranks of a loaded machine, where times vary by about 30%. They cover everything from the order
proof to the regions' forest. The numbering digests did not change.

| input | exchanges before / after | bytes a state | ns a state | peak bytes a state |
| --- | --- | --- | --- | --- |
| B | 102 / 76 | 9.0 / 7.3 | 784 / 685 | 101 / 120 |
| B under a budget of 46 | 425 / 118 | 8.3 / 7.2 | 829 / 617 to over 800 | 61 / 60 |
| sharded `ids` | 130 / 91 | 32 / 23 | 1,322 / 1,067 | 107 / 145 |

Against an ordered input, the search adds 28 exchanges on B and 40 on the sharded input. The aim was 10. The order proof takes 2 exchanges and 16 to 24 ns.

| step of the design | B | sharded |
| --- | --- | --- |
| A hot state's parent comes from the patches alone, and only transitions into roots count. | unfinished after 8 passes | unfinished |
| with entries | unfinished | unfinished |
| with the inherited targets of each hot row that is hotter than its reference, for 20 to 150 ns | 3 passes, 12 steps | 3% are left |
| with passes that follow the parents, from the fourth on (built) | the same | 4 passes |
| the same from the third pass on | 4 passes | 3 passes |
| the last without entries | 4 passes, 16 steps | 5 passes |
| all targets of all rows, for 150 ns more than the patches | 3 passes, without entries | 1 pass, with entries |

What failed, or was not built:

- **A row with a patch is not the hottest predecessor.** It is merely the first in its chunk. Such parents form long cycles whose roots are far from their entries.
- **The regions' forest alone** was not tried: the states of a counter are hot, so it ends at each level.
- **The peak memory** under the budget stayed at 62 with links compacted in place, and with smaller slices (54 more exchanges). It was the conversion of the
  links into positions, and a leaner one gave 60. A cache before the lookup of the target nodes then gave 58, and was not kept.

What is left: the regions' cycles cost two more doublings (20 exchanges). [The graph of trees](tree-graph.md) has since replaced the passes and the shared doubling.
