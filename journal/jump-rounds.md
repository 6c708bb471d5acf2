# Jumps

## Problem
A round costs about 15 ms on 16 machines and 110 ms on 400, however little it changes. The late rounds of `ids` took 97 of the main
job's 205 s, and a chain of depth 50,000 takes 50,000 rounds. Release 0.1.0 had two jump rules. They worked on its own `counter` and
`literal`, and failed on `ids`, on chains with back edges, on mixes of chains and on a cycle labelled with the Fibonacci word.

Its distance rule guessed one successor per state, and kept the values below the first wrong guess. One wrong guess anywhere cut off
the whole jump. Its values were plain distances, which shortcuts through shallow states make useless on rule sets.

## Which value
A sequential model applied a jump after round 24, and again after every four plain rounds, up to 12 times. Jumps / rounds until the
end, with 1 million states for the generated inputs; `+` marks a run that the 12 jumps did not finish:

| value | `ids` | hashed `ids` | `mixed`, depth 5,000 | ET contents | ET bounded repeats | Zeek offsets |
| --- | --- | --- | --- | --- | --- | --- |
| none | 0 / 595 | 0 / 595 | 0 / 5,000 | 0 / 657 | 0 / 506 | 0 / 32,404 |
| distance under leader masks | 5 / 46 | 12+ / 534 | 12+ / 5,000 | 12+ / 183 | 12+ / 507 | 12+ / 32,405 |
| the same, alternating with the plain distance | 8 / 61 | 12+ / 560 | 4 / 41 | 10 / 71 | 9 / 66 | 4 / 42 |
| depth minus distance | 11 / 76 | 11 / 76 | 2 / 32 | 3 / 36 | 12+ / 292 | 3 / 36 |
| the same, with parents as sources, above the block's depth | 2 / 30 | | 2 / 32 | 2 / 31 | 12+ / 326 | 12+ / 394 |
| **the same, from the block's depth on** | 2 / 30 | | 2 / 32 | 2 / 31 | 12+ / 321 | 3 / 36 |

- **Leader masks** were the plan: a block allows the symbols on which its leader's target is a leader. They need the leader to be the
  shallow member. With hashed numbers and equal in-degrees it is not, and the jump cuts the chains that it should follow. A mask also
  cuts a long literal wherever it contains the entry to another rule.
- **Depths** cancel the shortcuts instead of forbidding them, as Johnson's potentials do. They need no masks, so the alphabet size does
  not matter, and no cutoff, so no region holds back another.
- **Parents as sources.** If a deep state has copies, it outnumbers the shallow state in its block and keeps the number. Its chain then
  had no source, which caused the tail of 10 small jumps.
- **The block's depth as a lower limit** keeps the values from flooding. Without it, the first jump on `ids` reached every state
  that shares a block. With it, values reach 46% of an input in which all states do.
- **Bounded repeats that count several things at once** need more than one distance. Sources at their greatest depth, plain distances
  and alternations took 171 to 322 rounds with 16 jumps. The path hash helps, depending on its symbol: 36 to 136 rounds.
- **Periodic labels** gain only a constant factor from a distance jump. The path hash with a closed form for cycles finishes them at
  once, so the mechanism has two equations. Hashing the tag along shortest paths would unite them, but is not monotone.

### Copies of the automaton
The first version needed two jumps on `ids` from 4 million states on, and up to three with 1,000 copies. A rule `A.*B` puts its copy
deeper, and the copy's sources flooded the blocks that it still shared with the original. Hubs now restart the depths. After hash
rounds, one chain still remained: two fronts travelled on it, and the upper one stopped the lower, which knew more. The deeper source
now has the greater tag. `ids` with 4 million states went from 44 rounds and two jumps to 23 and one.

Wrong guess: that accepting the block's own depth would fix this. It changed nothing by itself.

## The solver
A cutoff after a fixed number of exchanges would make the block numbers depend on the placement. Running to the fixpoint makes every
hint legitimate: the search depths, which depend on timing, and each rank's local closure. Counts are on 8 ranks:

| change | effect |
| --- | --- |
| depths from the tree of lowest predecessors if a sample allows it, instead of exact ones | `ids`: 29 exchanges and 4 bytes a state; exact ones take 114 and 43 on hashed numbers |
| a sample of the states goes on in pointer jumping, instead of priorities, where there is no cycle | 62 to 32 exchanges; 21 with fewer termination tests |
| shortcuts at depths divisible by 2^k | one lookup a state; `ids` with 16 million states takes 49 exchanges, against 86 if they are built late |
| a value over a back edge waits for the others | chains with back edges: 100 to 27 bytes a state |
| least acceptable values in the order of the edge index | processor time of the solver on `ids` halved |
| buckets instead of a heap, with batched lookups | about 600 to 420 ns a state on a busy machine |
| the first use of the tree after 64 steps, not 16 | hashed `mixed`: 105 to 76 bytes a state |
| mending the tree, and a stricter test for breadth-first numbers | depth-first `mixed`, 8 million states: 5,400 to 2,000 exchanges |

What failed:

- The tree of lowest predecessors on interleaved and depth-first `ids`: 12 jumps left 511 and 48 rounds.
- Renewing the budget of repeated expansions after each use of the tree: 2,010 to 1,433 exchanges on depth-first `mixed`, but twice the
  processor time, and the busiest rank sent 1.48 times the mean.
- The first probe of the path hash followed every predecessor of a hot state at each level. It took 80% of a job on `ids --reduction
  100`. It now follows a sample of 1,024 states.
- The first test for remaining rounds used the owners' block sizes, which became weights. It now counts a sample of the members.
- The first version ran 35 s on 16 machines with 80 million states, more than the rounds that it saved. A few million states had hidden
  the repeated scans of hot targets. On 100 machines with 500 million states, a later version took 11 s, with 2.1 s of processor time a rank.

## When to jump
A jump costs about as much as 30 to 50 small rounds. With evidence of long chains it comes in round 16, and otherwise in round 96.
In round 64 it came shortly before the end of an independent rule set, and saved nothing. Rule sets that end between rounds 100 and 150
still lose: ET mixed rules take 470 operations instead of 351.

The probe for distances compares the blocks of the next round with those that the best target alone would give. Layers with three
advancing edges lose 50 to 80%, `layered` 85% and `ids` up to 15%. Layers of two or four classes pass the probe, and wasted up to three
jumps, or 2% of their operations. We found no way through such layers: each is a function of the whole next one.

## Cost on one machine
Within one process a round is nearly free, and a jump is not. It is still made, because the numbering must not depend on where a job
runs. Seconds of `dfamin minimize` on an idle machine, as the median and range of three alternating runs, with 1 million states, depth
50,000 and seed 21 (the Fibonacci cycle has 3.5 million states). Chain, counter and lattice come from an independent generator.

| input | before, 1 thread | now, 1 thread | Hopcroft | before, 8 threads | now, 8 threads |
| --- | --- | --- | --- | --- | --- |
| `ids` | 2.05 (1.99-2.65) | 2.43 (2.28-2.55) | 4.56 | 0.52 | 0.57 |
| `ids`, hashed | 2.81 (2.79-3.24) | 3.95 (3.88-4.35) | 5.53 | 0.81 | 1.17 |
| `mixed` | 1.50 (1.42-1.53) | 1.19 (1.18-1.21) | 1.96 | 0.76 | 0.40 |
| `mixed`, hashed | 2.31 (2.27-2.52) | 2.19 (2.15-2.23) | 3.45 | 1.06 | 0.94 |
| chain with back edges | 6.92 (6.85-8.86) | 5.55 (5.25-5.61) | 4.88 | 2.52 | 2.09 |
| cyclic counter | 8.59 (8.17-8.79) | 6.74 (6.72-6.75) | 9.80 | 2.98 | 1.61 |
| Fibonacci | 15.7 (15.4-17.1) | 3.49 (3.38-3.65) | 7.75 | 33.8 | 0.92 |
| lattice | 9.45 (8.99-9.60) | 7.19 (7.10-7.38) | 8.12 | 3.71 | 3.19 |
| lattice, `--jumps off` | | 7.25 (7.05-7.87) | | | 2.93 |

"Before" is the commit that precedes the new jumps, and "now" includes other changes of the same day. The chain is still 14% slower
than Hopcroft's algorithm on one thread.

## A trap in the schedule
The log is committed before a jump. If the schedule had already advanced by then, a crash during the jump would skip it after recovery,
and change the numbering. The planner therefore works on a copy of the schedule.
