# Two ID widths

## Problem
The goal is automata of up to 2^40 states. IDs fill the rows, the arrays and the messages, so 64 bits for every job would cost small
jobs time and memory.

## Decision
The modules that hold IDs are compiled twice, and all other code has 64-bit numbers ([docs/design/architecture.md](../docs/design/architecture.md#id-widths)).
Templates would have put a parameter on nearly every class of the engine, and a second program would have needed a second package.

Stored data has 64-bit numbers only where 32 bits do not suffice, or where the engine has 64-bit IDs. So a job keeps the bytes of
release 0.4.0, which a rolling upgrade needs. Whatever decides a block number depends on the state count, never on the ID type.

## Measurements
`minimize --threads 1` on an overloaded machine. Instructions are from cachegrind, for 150,000 to 200,000 states. Time and memory are from single runs
of 1 to 2 million states, so they are rough. The digests and numbering digests were those of 0.4.0.

| family | instructions of `id32` / 0.4.0 | processor time of `id64` / `id32` | peak memory of `id64` / `id32` |
| --- | ---: | ---: | ---: |
| `ids` | 1.003 | 1.1 | 1.19 |
| `random` | 0.998 | 1.4 | 1.09 |
| `sink` | 0.999 | 1.5 | 1.32 |
| `mixed` | 1.001 | 1.2 | 1.34 |
| `counter` | 1.001 | 1.1 | 1.25 |

The program grew from 13.6 to 18.2 MB, with the other changes since 0.4.0, which adds about 4 MB to a process, and `id64` takes about a fifth of the compile time of `src/`.

## Generators
They are compiled once, and compute states in 64 bits, while their matchers keep 32-bit tables. A second compilation would have needed a third
dispatch table. Draws below a limit of 2^32 use the old formula, so `test_large_generators.py` can pin the older outputs by their hashes.
Writing 5 million rows of `product` took 2.5 user seconds in place of 1.7 (single runs), because the rows are narrowed afterwards.

## Seeing a truncation
No test can hold 2^32 states, and a small job with 64-bit IDs hides every truncation.

| option | verdict |
| --- | --- |
| Sparse IDs | Blocks, output states and counts stay small, and the placement would need holes. |
| A lower limit for the local types | Also rejects hashes, labels and byte counts. |
| A *range* of values that count as overflows | Chosen: the upper half of the IDs of a job of 2^18 states on 32 ranks. Local values are below it, and 32-bit hashes nearly always above. |

`narrow_cast` subtracts and compares with two variables in place of a constant, only in `id64`. The first runs stopped at six conversions. None was a bug:
each was guarded by a test of the range, or held a label or a bit mask. The guards now use the same range, so the test also runs their wide branches.

The test cannot see `+=`, `<<`, a product or `get_low_bits`. For the first three, `clang-query` listed each compound assignment of 64 bits to 32, and each 32-bit shift or product that is
then widened, in the modules with IDs: 13 lines, all with values of one rank or one group. That was before the sweep rounds got their present split.

A build of the engine with `-O0` crashed in this test: two classes were named `Propagator`, and the linker kept one destructor. Optimized builds inline both.

## Memory
`traffic-benchmark` on `ids` with 24 million states and 12 ranks: the heap peaked at 47 bytes a state with 32-bit IDs and a budget of 48, and at 80 with 64-bit IDs and a budget of 76.
The regions and the delta rows stayed in memory by thresholds that had been fitted to 32-bit IDs, so those now scale with the width. The peak is then 75.
At 16 billion states, a chunk of `ids` has 1.2 to 2.9 distinct remote targets a state, and one of `product` 1.0 to 1.3.

## What is correct, but slow or large above 2^32 states
- Ranks do not read each other's arrays in place, because that mode indexes them with 32 bits.
- A distance jump is skipped if the greatest depth needs over 32 bits.
- `Placement`, `OutputLayout`, `ChunkTable`, `BlockDirectory`, `SlotTable`, `scan_chunks` and `hash_input` have 4 to 16 bytes for each chunk of the job, most on each rank:
  2 to 8 MB each at 16 billion states, and 130 to 540 MB at 2^40.
- A window of a permuted output has up to 3 GiB of targets in place of 1.5, which `download` holds.
- Text formats, `dfamin verify` and the library's `Table` refuse such automata.

## The first run above 2^32 states ran out of memory
`ids` with 4.4 billion states, 4 symbols and the `sharded` numbering failed on 108 machines in "finding trees", at twice its admitted memory.
16 million states on 16 ranks with a budget of 168 bytes a state reproduced a peak of 154.

The first guess was the slices of the contraction. Halving and capping them changed no peak. The cause was the last step of `follow_paths`, which is not
sliced: each rank receives a link of 52 bytes for each distinct target, in several copies. In a scattered numbering, the share of distinct targets grows with the rank count.
A rank now withholds its requests if the replies would not fit, and all ranks continue in place. The thresholds also count the ghosts.

| budget, bytes a state | finding trees | path hash | peak of the job | exchanges |
| --- | --- | --- | --- | --- |
| 168 | 154 to 93 | 155 to 126 | 155 to 146 | 648 to 740 |
| 80, then 84 | 100 to 72 | 73 to 77 | 100 to 94 | 1,123 to 1,192 |

The estimate now charges a ghost for each patch of 4 stored bytes or more, which gives 84 bytes a state for this input. The peak of 94 includes the fixed buffers of ranks with only a million states.
