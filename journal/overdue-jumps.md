# Overdue jumps, and a symbol for each block

## Problem
A probe or a forecast that is wrong once is usually wrong at every check, so some deep inputs never got the jump that would finish them
([the bug](bugs/engine/small-blocks-defeat-jumps.md)). We generated 30 odd families of 200,000 states: counters with shortcuts, words and aperiodic
symbols, products, and the graphs of groups. Twelve took over 2,500 rounds. `--jumps forced` finished seven of those at once.

Times are single runs on a loaded machine. Trust the counts more.

## Options

| option | verdict |
| --- | --- |
| probe the path hash with blocks of two members | Not built. It leaves the next wrong probe, and its vote prefers a symbol that merges a pair, which has two predecessors. |
| run each kind without its probe at growing rounds | Chosen: from round 4,096, and then at eight times the kind's last round. Those rounds are absolute, so a kind that keeps gaining a little cannot starve another. |
| words in index rounds | Not built. A word of `L` symbols stores `L` values a state, and an aperiodic chain has no word. |
| distances along the transitions that merge nothing | Not built. The solver's tree does not follow them, so it would take an exchange a level. |
| a symbol for each block | Chosen. The symbol is the addend modulo the symbol count, so no record, key or log grows, which [had ruled it out](path-hashes.md) for sweep rounds. |

Rounds of `minimize`. All results equal those before the change.

| input, 200,000 states | before | forced jumps before | now | by |
| --- | ---: | ---: | ---: | --- |
| add 1, double | 74,192 | 2 | 1,152 | a symbol for each block |
| add 1, subtract 1, double | 49,972 | 2 | 1,152 | the same |
| add 1, times 64 | 2,591 | 3 | 473 | the same |
| a word or an aperiodic symbol adds 1; double | 74,192 | 60,703; 25,269 | 1,152 | the same |
| two chains with common random shortcuts | 99,927 | 99,789 | 1,152 | the same |
| 12 doubled counters on 12 symbols | 8,208 | 4,238 | 1,152 | the same |
| a counter times a random automaton | 12,501 | 3 | 4,098 | an overdue jump |
| two involutions along a cycle; double | 49,967 | 49,355 | 49,997 | nothing |

The 16 real rule sets keep their rounds. Dihedral, Grigorchuk and buffer automata of 10 million states, which once took millions of rounds, take 17 to 53.

## `layered`
We had believed that no jump can shorten it, and that its distances take an exchange a level. Both were wrong. Distances make a block of each layer in about 150 exchanges, and
each layer has a symbol that merges no states. On 8 ranks:

| input | rounds | operations | bytes a state | processor microseconds a state |
| --- | --- | --- | --- | --- |
| 1 million states, 64 symbols, depth 50,000 | 50,001 to 4,114 | 50,501 to 4,747 | 649 to 1,500 | 21 to 29 |
| 1 million, 16 symbols, depth 5,000, before the next change | 5,001 to 4,114 | 6,093 to 4,603 | 200 to 411 | 4.6 to 7.0 |
| 200,000, 2 symbols, depth 50,000 | 49,965 to 49,951 | 129,991 to 100,498 | 365 to 553 | 26 to 24 |

Jumps on incompressible rows cost thousands of rounds, not 512. With 2 million states, 64 symbols and depth 6,000 on two nodes with their least memory, the job took 51 s instead of 25.
So an overdue kind now waits once more if the rounds are on course to end within that time, and such inputs get no jump up to depth 8,192. Waiting for as long as that holds has no useful bound:
the rate may fall by a constant factor in each period. In one process, where a round is nearly free, the first row's rounds take 7 s instead of 3.4.

## `mixed` after the sweep rounds
With 24 million states and depth 50,000 it took 1,154 rounds, and 203 in 0.4.0. The forecast divided the remaining states by the mean rate of all rounds, but
the first five sweep rounds had made 17.5 million blocks: it predicted 22 rounds where 7,700 remained at the current rate.

| change | rounds |
| --- | ---: |
| the rate from the middle of the sweep rounds on | 1,154 |
| and slow blocks must have an eighth of the states beyond the block count, not of all states | 128 |

The second test failed because a counter of words splits only a third of its blocks in each round. On four local nodes the job took 23.0 s, against 25.5 s before and 20.8 s in 0.4.0.

## What stands in the way
- If several symbols keep a block apart, only a search from the newest blocks could tell which leads there. That defeats layers of under about 15 states, and the involutions above.
- Sweep rounds 9 to 63 of that `mixed` make 0.2% of its blocks, in 600 processor nanoseconds a state. The jump takes 490.
- The counter times a random automaton, with a million scattered states, takes 19 rounds. But the search for the jump's depths takes 48,000 operations, as it did before,
  with or without the tree from the frontier.
