# The graph of trees

## Problem
On 400 machines, 2 billion states without the order proof spent 17 to 27 s in reachability, in up to 105 exchanges. One doubling carried a link of 28 bytes
through all states (5.6 s), and the search of trees took an exchange for each level of trees and a pass for each transition that it had missed (7.1 s).
The second independent generator's `sink`, and two of five real rule sets in a sharded numbering, exhausted the passes. They ran the general search, and then built the graph and the trees again.

Unless noted, figures are exchanges / bytes a state / processor nanoseconds a state from `traffic-benchmark`, for all steps from the ghosts to the radii. They are single runs
on a machine with a load of 70 to 160, on which times vary by a fifth. Old and new programs ran side by side. B is the second independent generator's `ids`.

## Result

| input | before | after |
| --- | --- | --- |
| B, 40 million states, 64 ranks | 80 / 11.7 / 1,050 | 53 / 10.5 / 735 |
| sharded `product`, 10 million, 32 ranks | 87 / 22.5 / 1,024 | 50 / 18.1 / 759 |
| `sink`, 10 million, 32 ranks | 358 / 23.7 / 2,081 | 165 / 13.4 / 994 |
| `sink` with the parsers that it has at 2 billion, 16 million, 32 ranks | 324 / 24.5 / 2,081 | 92 / 13.7 / 1,065 |
| `product`, which passes the proof, 40 million, 64 ranks | 40 / 7.5 / 475 | 35 / 7.7 / 450 |

The old counts include up to 10 exchanges of instrumentation. The new ones include other changes of the same day: gathered paths in one exchange, and fewer exchanges around the phase.
The peak heap of the trees fell from 123 to 69 bytes a state on B. The regions of these inputs did not change.

On 400 machines with 2 billion states of B, the phase took 8.4 s in 50 operations, in one run with all changes but the last one below. Release 0.5.0 had taken 23 s on other machines.

| step | operations | seconds | a rank's processor time | MB a node |
| --- | ---: | ---: | ---: | ---: |
| ghosts, delta rows and the order proof | 4 | 1.7 | 0.64 | 2 |
| cold states and parents | 3 | 1.8 | 0.63 | 22 |
| the regions' trees, and their cuts | 24 | 2.6 | 0.34 | 27 |
| joining them | 12 | 1.5 | 0.23 | 15 |
| the search | 7 | 0.9 | 0.22 | 1 |

The rest of the regions then took 3.0 s.

## What each change gained

| change | gain by itself |
| --- | --- |
| All transitions between trees in the first pass: the patches, and the whole row if its reference is in another tree. A small graph is then searched on all ranks. | The search of sharded `product` takes 6 exchanges in place of 36, and that of B 12 in place of 28. |
| The regions' trees first, with links of 8 bytes, and then a second doubling that skips them | B: 6.2 to 3.7 bytes, and 264 to 174 ns, but 26 to 34 exchanges. Sharded `product`: 13.4 to 8.1 bytes, and 363 to 209 ns. |
| In that doubling, a link only for the states with children, a fifth of all | B: about 80 to 60 ns, and a peak of 69 bytes in place of 107 |
| Hot states prefer a parent with a lower number too | B needs no second pass (12 to 6 exchanges), and `et_bounded_repeat` in a perturbed breadth-first order no doubling for parents (29 to 11). Sharded inputs lose up to 7 exchanges, and `l7_protocols` 28. |
| Flat lists of targets, built with vectors | cold states of B: 167 to 130 ns; the order proof: 23 to 11 |
| Only the selected rows are visited, not those that they inherit from | sharded `product`: 14.4 to 2.5 offers a state, 234 to 187 ns for cold states, and 166 to 92 for the search |
| A region is reversed once for its three searches | radii: 145 to 106 ns, and 123 to 93, in runs whose unchanged steps took up to 14% less. It takes 12 bytes a state, so only if memory is ample. |
| A lookup skips repeated words in the upper level of its bitmap | `list_distinct_keys` on B: 35 to 26 ns |
| Batches of at least an eighth of the states | `sink` on a budget of 46 bytes a state: 761 to 337 exchanges, and no general search |

## What failed

- **Exact in-degrees for the choice of roots.** `sink` took 6 passes, where it had not finished in 7, because the state that all others lead to then wins. But in-degrees rise along the
  start of a counter, so each level became a tree: `et_bounded_repeat` sharded took 99 exchanges in place of 71. Bit widths stay.
- **Hot parents from the patches alone** save up to 90 ns. With them `sink` fell back again, and `snort_bounded_repeat` took 82 exchanges in place of 51.
- **The lowest predecessor as a hot state's parent**: 78 exchanges in place of 49 on that input, and 126 in place of 77 on B sharded.
- **Offers only from rows that outrank all their references**, not just the nearest: a tenth of the offers, but worse parents. Joining sharded `product` sent 3.6 bytes in place of 1.8.
- **A second level of target nodes** in the joining: 20% of the states shrank only to 9%, for three more exchanges. Hot states of a product have few children each.
- **Removing branches** gained less than expected. With two threads on a core, the count of instructions decides: a list of targets takes 13 ns a state, against 15.
- **Tuning to `sink` at 10 million states** would have misled. Its parsers are then small, so many loops are cold, and their roots arbitrary. With parsers of the full size, the first pass leaves 0.05% of the states.

## What stands in the way
The target of 5 s on 400 machines was missed. The first three steps of the table, which an ordered input needs too in nearly the same form, take 6.1 s.

- The regions' trees take 20 exchanges: four or five contractions of two each, then the doubling of the few long literals. Forwarded subscriptions from the first step on would save about four, by an
  estimate, and cost each link more time. That was not built.
- On those machines a small operation costs 25 to 45 ms, so processor time decides. No function dominates. Of 870 ns on B, the record codec takes 137, the delta rows 61, the regions' edges 56, and the lists of targets 56.
- A large graph of trees still takes an exchange a level, 21 on `sink`. A tree that is entered far from its root takes a pass.
