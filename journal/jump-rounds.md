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

## When to jump in 0.2.0 (replaced; last in e796075)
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

## A bound in place of the fitted schedule
The schedule above was fitted to two generators. On the second independent one, with 2 billion states on 400 machines, three jumps took
226 s of 419 and saved 99 rounds. "30 to 50 small rounds" had counted exchanges only. With its processor time, a jump costs about 200 rounds
on 400 machines, and thousands in one process. The numbering may not depend on where a job runs, so there is one price: 512 rounds.

| option | verdict |
| --- | --- |
| plain ski rental: jump after 1,024 rounds | It has the bound, but every deep input waits once per jump, and the second generator's chains need two. |
| charge the renumbered states too | Not built. A jump renumbers them as well, so it saves mostly exchanges, and wide rounds would bring it forward on rule sets. |
| the search depths as evidence | They depend on the ranks and on timing, and so would the numbering. |
| the sizes of slow blocks alone, as in 0.2.0 | One large block of equivalent states that loses a member a round looks endless. |
| the rate of new blocks alone | It overstates the remaining rounds by the redundancy of the input. |
| **both forecasts for the first jump, and then the gain of the last one** | Chosen. The rate needs only the checkpoint, and spares most inputs the other test. |

The schedule's state shrank to one round number. We kept the two probes, because they can only cancel a jump. Without them a jump on random
layers takes an exchange a level, and nothing that is independent of the ranks can cut that short.

Rounds / exchanges / bytes a state of whole jobs on 16 ranks in one process, as single runs. The rounds themselves are those of 0.2.0.

| input | 0.2.0 | now |
| --- | --- | --- |
| second generator's `ids`, 2 million states | 166 / 877 / 85 | 338 / 774 / 62 |
| its `chain`, 2 million, depth 60,000 | 53 / 882 / 44 | 34 / 666 / 50 |
| the same with 20 million, depth 8,000, on 48 ranks | 61 / 1,700 / 111 | 220 / 1,055 / 101 |
| `mixed`, depth-first, 1 million, depth 20,000 | 30 / 952 / 24 | 306 / 666 / 29 |
| the same, hashed | 30 / 604 / 198 | 306 / 973 / 200 |
| first generator's `chain`, 1 million, depth 10,000 | 18 / 651 / 572 | 66 / 812 / 682 |
| Zeek offsets | 165 / 696 / 56 | 762 / 1,160 / 74 |

Inputs of a few thousand rounds, or with a large shallow part, lose most: `mixed` in its own numbering takes 650 exchanges instead of 224, and
the second generator's `tangle` of depth 4,096 takes 4,633 instead of 1,867. No real rule set of ours but the Zeek offsets jumps any more.

Milliseconds of `minimize` on an idle machine, before and after this change and that of the [search](reachability.md#patches-in-place-of-rows), as the
median and range of three alternating runs. The generated inputs have a new seed.

| input | before, 1 thread | after, 1 thread | before, 16 | after, 16 |
| --- | --- | --- | ---: | ---: |
| second generator's `ids`, 3 million states | 6,974 (6,818-8,250) | 3,615 (3,604-3,712) | 1,378 | 624 |
| first generator's `ids`, 2 million | 3,212 (3,200-3,328) | 3,078 (3,052-3,089) | 586 | 585 |
| `ids`, 1 million | 2,861 (2,019-2,990) | 1,765 (1,755-1,894) | 526 | 288 |
| the same, hashed | 4,465 (3,901-5,185) | 2,639 (2,518-2,662) | 987 | 481 |
| ET mixed rules, large | 5,215 (4,610-5,868) | 3,374 (3,272-3,518) | 1,358 | 680 |
| Snort bounded repeats | 2,693 (2,615-2,944) | 1,803 (1,686-2,224) | 763 | 713 |
| second generator's `chain`, 2 million | 3,117 (2,968-3,278) | 2,814 (2,701-3,016) | 691 | 580 |
| first generator's `chain`, 1 million | 5,039 (4,878-5,413) | 5,344 (4,845-5,989) | 1,415 | 1,138 |
| `mixed`, 1 million | 1,273 (1,035-1,514) | 1,121 (1,080-1,151) | 317 | 347 |
| `counter`, 1 million | 1,345 (1,331-2,171) | 1,410 (1,404-1,630) | 626 | 346 |
| second generator's `sink`, 1 million | 1,721 (1,677-1,754) | 1,683 (1,669-1,795) | 257 | 276 |

### The early jump
`ids` at 2 billion states needs 547 more rounds without its jump of 16 s, so the cheap jump of 0.2.0 stays for large breadth-first inputs. By
the earlier timings it breaks even on about 16 machines, hence 2^26 states; that limit was not measured again. Its test first asked for blocks
that last 256 rounds. `ids` passed that, but failed at 325, which is too little margin for another seed.

Only this jump restarts the depths at hot states. In a large product with a counter, every layer has one. The exact depths are therefore
computed once per job, where 0.2.0 searched with and without them.

### Exact depths
| change | effect |
| --- | --- |
| expanding only the patches of a row whose reference is no deeper; the tree after 16 steps, not 64; a sorted array in place of a map of buckets | the chain of 20 million states: 542 to 125 exchanges, 23 to 17 bytes, 1,307 to 787 ns a state; depth-first `mixed`: 619 to 61 exchanges |
| offers of parents in place of lookups of all targets | one function serves reachability too, but chains with back edges send 264 bytes a state instead of 168 |

Wrong guess: that the last predecessor to lower a depth is a good parent. Where two copies of a chain lag by one level, it crosses between them,
and both the search and the solver took an exchange a level: 10,384 and 6,915. A parent now stays while it is shallower, and ties go to a state
without a child: 310 and 124.

### Fronts that leave the start
If only the start has a label, every source is shallow and has no depth to send. Plain distances need only other parameters. Three such inputs
of about 10,000 states went from thousands of rounds to 126, 157 and 384. At first two of them still failed: a block that has lost its shallow
members counted as a source, and here that is the block with all the remaining states.

### Tags, memory and saved progress
A tag had 10 bits for the depth, so the order of sources was wrong across each multiple of 1,024. The 32 bits are now divided by the range of the
sources' depths.

A distance jump no longer copies the partition, builds its records last, and batches its lookups. On `ids` its solver holds about 40 bytes a
state, where the whole jump took 106.

The depths and values are bounds that only tighten, so any snapshot is a valid start. The first generator's `chain` with 4 million states on 5
local nodes, with a worker killed every 5 to 10 s, now took 45 s and five kills (one run); 0.2.0 never finished. A path hash is not saved: it is
one pointer jumping.

### The cost of the early jump
These are single runs on `ids` with 6 million states and 32 ranks in one process, with the size limits of hash rounds and of the early jump removed.
Both precede the new search for the depths.

| step | exchanges, before / after | bytes a state, before / after |
| --- | ---: | ---: |
| probes | 6 / 6 | 1.2 / 1.2 |
| depths | 33 / 33 | 4.3 / 4.4 |
| parameters | 5 / 4 | 3.1 / 3.1 |
| shortcuts and values | 53 / 51 | 5.7 / 6.2 |

Wrong guess: that building the shortcuts at once, and not after six steps, would save six exchanges. It saved two, and sends more, so it gains no time.
We kept it because it removes two thresholds. Carrying the 19 exchanges of the construction within the solver's steps is untried.
