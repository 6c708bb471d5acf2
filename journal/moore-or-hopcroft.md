# Moore or Hopcroft

## Problem
Moore's algorithm reads every row in every round, needs no index, and distributes easily. Hopcroft's algorithm does
O(n log n) work, but one splitter at a time. The engine's incremental rounds lie between them: synchronous rounds in
which only renumbered states notify their predecessors. They need an edge index, which might cost more than it saves.

## Measurements
CPU seconds on one thread, as the range of three runs side by side on an overloaded Zen 5 machine. Generated inputs have
one million states.

- *Moore* is a throw-away program with a dense table, a 64-bit multilinear hash and an Abseil hash map. It skips
  singletons, and was stopped after 25 s. *Passes* is the rows that it read, divided by the state count.
- *Engine* is the index and the rounds of dfamin.
- *Hopcroft* is a sequential implementation. Unlike the others, its time includes reading and reachability.

| input | rounds | passes | Moore | engine | Hopcroft |
| --- | ---: | ---: | --- | --- | --- |
| `random` | 3 | 1.1 | 0.28-0.42 | 0.59-0.82 | 10.0-11.3 |
| Snort dot-star | 31 | 25.7 | 1.48-1.75 | 1.02-1.47 | 1.39-1.77 |
| L7-filter | 43 | 39.3 | 0.82-1.23 | 0.25-0.50 | 0.63-0.91 |
| `ids` | 597 | 113.2 | 15.0-18.0 | 1.23-1.64 | 6.6-7.1 |
| ET Open contents | 659 | 34.1 | 0.89-1.08 | 0.19-0.38 | 0.87-0.92 |
| `counter` | 1,001 | | stopped in round 133-157 | 0.30-0.49 | 5.2-5.6 |
| `layered` | 1,001 | | stopped in round 220-242 | 2.49-3.65 | 9.7-9.8 |

## Decision
Incremental rounds beat Moore from 31 rounds on, by 12x on `ids`. They lost on `random`: with the index, the engine took
2.5 to 3.2 s there. A random row has 64 index entries, and after the first pass almost every state is a singleton.

So the engine has both. If the rows are dense, rounds 1 to 4 gather the blocks of their targets, as long as the last
round changed at least one state for every eight that can still split (`src/refine/gather_round.h`). The index is built
when that first fails, which on `random` and `sink` is never, and on `layered` is at once. A gather round computes the
same fingerprints, so the numbering digests of all 13 benchmark inputs stayed the same.

Gathering is not used on the compressible rows of rule sets: a pass of Moore on `ids` costs 0.15 s, half of the whole
index. The bytes that gather rounds send were not measured on a cluster.
