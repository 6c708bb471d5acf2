# Cheap rounds, jumps and deep reachability

## Problem
A round costs three exchanges: about 25 ms on 16 machines and 110 ms on 400. A chain of depth 50,000 would take 20 minutes
or 1.5 hours, and the search for reachable states is as deep. Times on real machines below are single runs.

## Tree rounds
On 400 machines, `layered` took 27 ms a round on the tree (8 changes a round), and 112 ms with three exchanges (5,000
changes). We expected a traversal of the tree to be cheaper than an exchange. On 100 machines they cost the same, 13 to
16 ms, so the whole gain is in doing one or two operations instead of three.

We considered sending every touched state to every rank, so that all could number the parts themselves. A layer with
back edges touches about 64 times more states than it changes, and the root would forward all of that to 20 children. So
the root decides, and only changes travel down.

## Jumps
| input | rounds without | rounds with |
| --- | ---: | ---: |
| `counter`, depth 50,000, 50 million states | about 50,000, by construction | 34 |
| `literal`, the same | about 50,000, by construction | 34 |
| zeek_long_offset | 32,405 | 626 |
| `layered`, depth 50,000 | 50,001 | 50,001 |

- **The distance alone is not enough for parallel chains.** With 1,000 counters that end in different labels it would
  separate the layers, and the labels would still need 50,000 rounds to travel back. The value is therefore the pair
  (distance, lowest block at that distance), which is just as invariant.
- **Plain doubling** costs 16 remote lookups a state at this depth. We use random priorities instead: a state advances only to
  the next state of higher priority, and the resulting shallow forest is resolved from the top. By analysis that is
  about three lookups a state; we did not build the plain version.
- **The witness path** runs to its exit from the active blocks, not for 2^k steps, so that it fits the same routine.
- **The certificate stores the values.** The verifier checks their defining equation in one pass, and needs no doubling.
- **A trap found by reading, before any test ran.** The log is flushed before a jump. The schedule had already been advanced
  then, so a crash during the jump would have skipped it after recovery and changed the numbering.

### When jumps fail
`layered`, 400,000 states, depth 50,000, 8 nodes on one 8-core machine, three jobs each, one mode after the other:
27.9, 31.4 and 38.6 s with jumps, and 21.1, 23.9 and 28.1 s without. The medians differ by 31%, above the
15% target. Three alternating pairs gave ratios of 0.91, 1.93 and 1.63 while the machine slowed down threefold, so they settle
nothing. In one process the failed attempts cost 1.5 to 1.7 s of processor time, which would be 7% of such a job.
Three alternating pairs on a quiet 32-core machine agree with that: 18.7, 18.8 and 21.4 s with jumps, and 44.4, 17.1 and 18.2 s
without. The medians differ by 4%; during the 44 s run the host withheld the processors.

## Reachability
We did not build a search without barriers: it needs point-to-point messages and termination detection, which nothing else
in the engine does. A step is one exchange, over the tree when it is small, and long paths are visited by doubling along one
successor per state. Marking forward from the frontier suits layered graphs; following predecessors would die out, since
about a third of the states have none on a given symbol.

| input | machines | reachability |
| --- | --- | ---: |
| `ids`, 80 million states: proved by order | 16 | 0.8 s |
| `counter`, 50 million states, depth 10 / 50,000 | 16 | 10.4 / 14.6 s |
| `literal`, the same | 16 | 6.1 / 9.7 s |
| `cycle`, 10 million states | 16 | 11.5 s |
| `layered`, depth 50,000 | 8 local nodes | 0.1 ms a level |
| `layered`, depth 500 | 400 | 18 ms a level |

The last row is why a narrow round on 400 machines costs 45 ms in all, against a target of 30. A search without barriers
would pay one hop a level, about 3.5 ms, and is the next thing to build. We found no way to skip rounds on chains with back
edges.
