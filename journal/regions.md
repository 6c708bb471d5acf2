# Regions and closures on a cluster

**Problem.** The model of closure rounds spent 17 to 30 exchanges, 26 bytes and 500 ns a state on regions, and 24 bytes and 300 ns on closures. It gave each tree to the
rank `hash(root)`, addressed states by number, needed two exchanges for the sizes of the trees, and left cycles uncut. Unless noted, figures are for 9 million states on 32 ranks
in one process, in the order `product` / B / `ids`. The machine was loaded, so processor times vary by a third.

## Ranges of roots in place of hashed trees

A hash scatters the states of a message, so each costs an address. A region is now a range of `(root, depth)`, cut by a sample that depends on the input alone.

| in the one-process model, B / `ids` | a region for each tree | ranges of 65,536 edges |
| --- | ---: | ---: |
| outer nodes a state | 0.73 / 0.81 | 0.42 / 0.30 |
| offers to outer nodes a state | 1.14 / 1.59 | 1.00 / 1.02 |
| rounds | 13 / 10 | 13 / 10 |

The one gather and broadcast replace the size exchanges, balance the owners, and cut long chains and cycles wherever they are too large. Only a single level of over 2^20 edges is dropped.
With 16 regions a rank, the busiest rank sent 1.1 to 1.2 times the mean while building, and 1.25 to 1.5 times in closures.

## What each change gained

| change | gain by itself |
| --- | --- |
| positions in runs, and values as length and reduced tag | closures send 7 / 13 / 12 bytes in six rounds; the model's whole jobs sent about 24 |
| radii by way of the states' owners | 1.0 to 1.2 bytes in 5 exchanges. Subscriptions between regions would take 3, for an estimated 3.6 bytes more. |
| difference coding of addresses and parent candidates for the ghosts | 3.7 / 5.8 / 3.3 bytes |
| parents that precede their state | no cycles in a breadth-first numbering: 32 to 16 exchanges for the trees of `et_mixed_large`, and 22 to 10 for `snort_mixed`. B is shuffled, and keeps 39. |
| a dense array of values between the passes, and slices of 2^17 states | closures of B: 397 to 340 ns |
| sources that travel with the child indexes | one exchange a closure |
| prefetching, one branch less a node, and three columns in place of four | closures of B: 332 to 289 ns, in one pair of runs |

## The tail of one block a round

The model took 7 or 32 rounds on `et_open_contents`, and 13 or 44 on `yara_strings`, depending on unrelated constants. The first guess, colliding tags, was wrong; so was the second,
chains whose every level is hot. A trace showed pairs of a deep state and the state of its suffix. Once the shallow one has left their block, only shallow predecessors are touched,
because the remainder retains its number. The deep side, with a radius of hundreds, never becomes a source.

Parent sources fix that for four exchanges. Rounds and their exchanges on 2 ranks; the mean is geometric, over 39 samples and products:

| parent sources | `yara_strings` x repeat | `phishing` | `snort_contents` x counter | `yara_strings` | `anchored_adware` | mean |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| never | 44 / 204 | 25 / 119 | 18 / 106 | 16 / 91 | 34 / 234 | 14.5 / 89.7 |
| in every narrow closure | 12 / 98 | 10 / 69 | 10 / 76 | 10 / 76 | 34 / 273 | 13.1 / 92.0 |
| in every narrow closure after a failed hash | 12 / 98 | 10 / 69 | 10 / 76 | 10 / 76 | 34 / 273 | 13.2 / 88.8 |
| **only directly after a failed narrow hash** | 11 / 90 | 10 / 69 | 10 / 76 | 10 / 71 | 34 / 248 | 13.1 / 86.7 |

An input that they do not help loses five exchanges for each failed hash. B was not used to choose among these. At 6 million states, with the rule counts that it has
at 500 million and at 2 billion, it fell from 18 and 17 rounds to 13.

## What failed

The first four ran in the one-process model, on 39 samples and products. With the limits of the engine, its means were 12.3 rounds, 71 exchanges and 1.5 edges a state.

| idea | result |
| --- | --- |
| up to 64 or 200 predecessors for a cold state | 12.4 and 13.0 rounds, for 2.2 and 3.5 edges a state. Only `anchored_adware` gains, from 33 to 18 rounds with 7 edges a state. |
| up to 8 | 12.4 rounds and 1.2 edges. It is the first thing to try for less processor time; `et_mixed` took 16 rounds in place of 12. |
| three hops | 11.7 rounds, but 70 exchanges |
| forks of over 64 cold targets | 12.2 rounds; larger trees for no gain |
| one hop | B takes 17 rounds in place of 13, and `et_exploit_kits` 25 in place of 18 |
| keeping the cold edges of the first sweep for the second | The second step fell from 102 to 76 ns, and the first rose from 110 to 143: it touches 13 more bytes a state for the first time. |
| one forest for regions and reachability | Not built. A breadth-first numbering needs no forest for reachability, and the regions' trees stop at every hot state. |
