# Sweep rounds number their blocks by the least member

## Problem
On 400 machines the splits took 26 of 95 s, the changes 10 and the numbering of the result 5, and the log sent 35 bytes a state. New blocks were ordered by
`(bucket, block, fingerprint)`, so neighboring states had unrelated blocks. Every later step sorted them again, paid 2 to 3 bytes for each, and missed the cache.

All figures are from `traffic-benchmark` on a machine with a load of 100 to 300, for 9 million states, and are per state. A and B are the two independent generators.

## Options
| option | verdict |
| --- | --- |
| order by least member within each owner's groups of blocks; no further exchange | Rejected on paper. It keeps locality but creates none, and the first rounds have none. |
| **order by least member over all ranks** | Chosen. It costs two exchanges a round, of which the spreading of heavy blocks took a part before. |
| child indexes in the order of the fingerprints | Rejected. It needs a sort, and a recovery could not derive them. With the new order, no split depends on their values. |
| fingerprints of 16 to 32 bits, and a checksum that finds wrong merges | Rejected on paper. A repair takes four more exchanges, and without one it saves 3 bytes a key. |
| a sketch that finds the few blocks that split in a wide round | Not built. It would save about a fifth of the keys of the main job (estimate). |
| two exchanges for narrow rounds | Not built. Their keys are mostly heavy, and those need their owner's decision before any reply. |
| route heavy blocks of medium size by block alone | Not built. It would save about 3 bytes a key in one round of the main job, and unbalance the owners. |

## Result
`fa96f727` and this change ran side by side on 32 ranks, once each, with equal digests. The later figure includes the work of others on closures and the output, such as
one plain round after a wide closure. The second `product` (`--states 10000000 --symbols 24 --depth 40 --reduction 1.7 --seed 77`) was not tuned on.

| input | bytes: splits | changes | log | numbering | ns: sweeps, splits, changes | exchanges of the splits | peak heap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `product` | 26.7, 15.3 | 5.2, 3.8 | 10.6, 2.9 | 8.2, 0.7 | 882, 791 | 39, 60 | 131, 117 |
| second `product` | 37.9, 24.8 | 6.7, 5.4 | 9.9, 3.3 | 7.0, 1.3 | 1,333, 892 | 57, 100 | 172, 128 |
| A | 34.4, 28.0 | 7.3, 5.8 | 7.9, 4.7 | 6.9, 2.6 | 840, 618 | 23, 28 | 169, 140 |
| B | 20.9, 15.2 | 6.8, 5.5 | 9.3, 3.9 | 5.2, 1.0 | 861, 747 | 34, 56 | 158, 138 |
| `ids` | 36.4, 30.0 | 7.8, 6.5 | 13.1, 5.4 | 5.6, 1.5 | 1,276, 831 | 29, 40 | 181, 159 |

The bytes fell by 27 to 55%, and the time by only 10 to 35%, where half was the target for both. An estimate of the limit for `product` is 12 bytes, which are its distinct fingerprints, and
150 ns: 4 for each row and round, and 25 a key.

### Each step by itself
| step | ranks | A: splits; log; numbering | B | `ids` |
| --- | ---: | --- | --- | --- |
| before | 64 | 38.0; 8.0; 7.3 | 24.2; 9.6; 5.6 | 38.8; 13.2; 5.9 |
| the new order, and light fingerprints of 48 bits (`951d682f`) | 64 | 32.8; 5.0; 3.8 | 17.2; 4.0; 1.2 | 31.7; 5.9; 2.3 |

| step, on 8 ranks | `product`: splits; changes | A | B | `ids` |
| --- | --- | --- | --- | --- |
| `951d682f` | 10.8; 4.1 | 22.8; 5.8 | 10.9; 5.7 | 25.3; 4.5 |
| values beside row sums, dense changes, and the plain round (`c6361f53`) | 8.5; 2.9 | 21.6; 4.5 | 10.9; 4.7 | 25.0; 3.8 |

The three parts of the second step were not measured apart. The sparse code took 63 ns on A before it, and 22 after it.

## What remains in a split
Bytes on 64 ranks at `951d682f`. Rounds 1 to 3 have little locality, because their blocks are classes of unrelated states.

| column | `product` | A | B | `ids` |
| --- | ---: | ---: | ---: | ---: |
| keys; distinct fingerprints of their sections (counts) | 3.6; 2.0 | 3.4; 3.0 | 2.3; 1.4 | 3.3; 2.7 |
| keys, in all | 17.5 | 27.1 | 13.3 | 24.9 |
| of that: block; least member; radius | 1.2; 1.5; 1.0 | 2.4; 3.5; 1.0 | 1.1; 1.7; 0.8 | 1.8; 2.8; 1.7 |
| the two exchanges of the numbering | 0.5 | 1.0 | 1.0 | 1.9 |
| replies | 2.6 | 5.6 | 2.9 | 5.0 |

Fingerprints are over half. Radii could be omitted in rounds that no closure follows, if the schedule knew that before the votes.

The profile is flat. On `product`, the record codec takes 200 ns in all phases together, the combining 85, the row sums 50, the making of keys 50, and applying the replies 50.

## Wrong guesses
- **Locality would halve the time.** It removed the sorts, but each key is still copied about six times, and the machine's shared cache holds none of them.
- **Runs one after the other showed half the time.** The load had changed between them. Only runs side by side are comparable.

## Skipping chunks
`TargetPages` saves 15% of the sweeps of `mixed` (306 against 361 ns, 64 narrow rounds) and nothing on B (634 against 660 samples in the row sums). It stays, also for the search of trees.
A narrow round takes about 30 ms of a rank with 2.5 million states, and eight exchanges of 40 ms or more.

## Commits
The log's messages now travel in the first exchange of a split too, so a round is usually committed before the next one's split, not after it. Waiting for each commit was
rejected: the slowest rank starts its write last, so it would cost about 0.25 s in each wide round (estimate), to save a second in a fault.

## Narrow index rounds on two workers
30,000 rounds took 2.2 to 3.3 s with 0.3.0 (17 runs), and 2.4 to 4.2 s now (17 runs). With the `SpinBackoff` of 0.3.0 they took 2.2 to 3.0 s (4 runs), so that is the suspect.
Growing the pause only if the long yields exceed the spinning between them gained nothing (2.8 to 3.5 s), and lost 30% on busy cores. It needs an idle machine.

## The record codec
A synthetic section of 4,096 records of four words, in three alternating runs; ns a word. The bytes are unchanged.

| change | before | after |
| --- | --- | --- |
| decoding: prefix sums in vectors | 0.52 | 0.41 to 0.43 |
| encoding: the exceptions of each width are counted over a whole block, in an unrolled loop | 1.26 to 1.49 | 1.01 to 1.08 |

Sections of 64 records decode 4 to 8% faster, and encode 3 to 8% slower. In a whole job, neither change exceeds the noise of a loaded machine.

## Fewer exchanges in narrow rounds
Not built. A round with few new blocks mostly follows a wide one, and has many keys. Only 3 of the 13 rounds of a `product` have almost none, and their heavy blocks need the size that only the owner has.
A second protocol for those would save under 0.5 s of the main job (estimate).

## Listing the targets of rows
`list_selected_targets` takes 3% of generator B. Compacting the added and dropped targets in flat passes, and copying short lists without a branch, gained nothing measurable: 971 samples
against 1,115, while unchanged functions fell by 9 to 18%. It was not kept.
