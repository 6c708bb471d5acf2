# Cheaper closures, stored regions and short memory

**Problem.** On 400 machines, regions took 14 s, closures 13 s and path hashes 5 s, of 95 s. A recovery repeated the 14 s. The aim was half of the processor time, bytes and exchanges.
**Closures came near it, and building the regions did not.**

`generate product` at 9 million states has two or three literals in its repeat, and its chains stay on one rank. With `--states 17000000 --depth 250 --seed 3` on 48 ranks (P),
the trees send 3.5 bytes a state in place of 1.5, which fits the 5.9 with relays at full size. The profile of P is flat: no function of these steps has over 2.5% of a job.

All figures are from a machine with a load of 5 a core, where times vary by a quarter. Cells have exchanges / bytes / ns a state, before and after, as one pair of runs. A and `ids` of this size were not used for tuning.

| step | P | A | B | `ids` |
| --- | --- | --- | --- | --- |
| closures | 28 / 7.5 / 206, 24 / 5.3 / 121 | 15 / 6.9 / 172, 12 / 4.3 / 105 | 27 / 7.7 / 249, 21 / 5.5 / 140 | 19 / 6.4 / 212, 16 / 3.4 / 107 |
| path hashes | 24 / 0.1 / 66, 20 / 0.0 / 30 | 8 / 0.0 / 13, 5 / 0.0 / 18 | 32 / 0.4 / 57, 24 / 0.3 / 49 | 24 / 0.0 / 50, 10 / 0.0 / 37 |
| trees | 21 / 3.5 / 121, 21 / 3.4 / 123 | 19 / 1.9 / 78, 19 / 1.8 / 94 | 41 / 5.4 / 227, 26 / 5.4 / 160 | 19 / 1.7 / 78, 19 / 1.6 / 93 |

The sweep rounds got a new split between the two runs, which moved the staging of values out of the closure's step.

**The limit,** as an estimate. P sends 2.4 results a state. Each has a tag of 15 random bits, so they take at least 4.5 bytes. At 10 ns for a record and for a lookup, closures would take 35 ns, and trees 45.

## What each change gained

| change | gain by itself |
| --- | --- |
| no closure after one that raised over half of the states | P: closures 7.5 to 6.0 bytes and 28 to 25 exchanges, and their sources 1.0 bytes less |
| a hop goes to the next region only, in one packet for each pair of regions | B: 5.83 to 5.67 bytes, and 188 to 178 ns |
| one rank gathers few nodes before the first doubling step | P: 23 to 20 exchanges in path hashes |
| one rank cuts few cycles | B, which has about 100 states on and below cycles: 41 to 26 exchanges |
| links of 8 bytes in place of 12 | P: 133 to 105 and 104 ns in alternating runs; the table above shows no gain. The peak fell from 77 to 65 bytes. |
| a byte in place of a bit for each slot in the votes | P: 47 to 25 ns |
| stored regions | A job stores 0.7 to 1.2 bytes a state, in one gather and 7 ns. A recovery omits the cold states, trees, cuts and radii, which took 11 of the 14 s. It was not timed. |

### The closure after a wide one

A closure gives the states of a chain new blocks, and all are then sources. The deepest raises the chain again, with nothing new. On `product`, round 2 raised 71% of the states and made one more block for 250 states.
Means are geometric, over 18 samples, products and generated inputs of up to 3 million states, on 5 ranks. A stored byte counts twice.

| rule | rounds | bytes |
| --- | ---: | ---: |
| none | 15.0 | 48.8 |
| after a closure of over a third of the states, those that rose are no sources | 15.3 | 45.9 |
| after such a closure, a plain round | 15.8 | 45.3 |
| **the same from half of the states on** | 15.6 | 45.9 |
| sources need a radius of 6 | 18.3 | 46.5 |
| no closure in round 1 | 16.1 | 46.9 |
| the first hash in round 3 | 14.6 | 47.0 |

The second rule needs a further bit in the log, so we took the plain round. It cost the four generators no round, and `et_open_contents` three narrow ones.
A first hash in round 3 is better in the mean, but took A and B one and two more rounds.

## Short memory

Peak heap in bytes a state under `--memory 46`, before and after:

| step | input | before | after | how |
| --- | --- | ---: | ---: | --- |
| trees | B | 57 | 38 | one forest after the other, with the parents in a scratch file |
| their search | B | 54 | 44 | the regions are cut first |
| path hash | `cycle`, where every state is a node | 79 | 48 | steps in place; blocks, child indexes and requests in scratch files |
| path hash | `layered` | | 45 | the same |

The later runs of B had 10 million states and 40,000 rules, as it has at 2 billion states; they took 14 rounds. The search of `layered`, with random targets, still peaks at 52.

## What failed

| idea | result |
| --- | --- |
| a spill within one expression | It freed nothing: an argument that is passed by value lives until the end of the caller's expression. |
| no hops from states of a radius below 3 or 8 | 16.7 and 19.0 rounds in place of 15.6. The top of a trie needs them. |
| radii in two passes, from a radius of 1 for each cold state | The generators lose nothing, but `et_bounded_repeat` sends 46 bytes in place of 28. |
| three hops in three passes, in the same way | 13.9 rounds in place of 14.2, at equal exchanges and bytes |
| listing a row's targets without branches | 23% slower on B. Its search lists long rows. |
| doubling on runs of states | Not built. The replies of P take about 6 bits each, so runs are short after a few steps, and a shuffled numbering has none. |
| building the regions only when a closure needs them | Not built. Their edges would be built beside the partition, above the budget, and only the last round or two have no closure ahead. |
