# Two ID widths

## Problem
The goal is automata of up to 2^40 states. IDs fill the rows, the arrays and the messages, so 64 bits for every job would cost small
jobs time and memory.

## Decision
The modules that hold IDs are compiled twice, and all other code has 64-bit numbers ([docs/architecture.md](../docs/architecture.md#id-widths)).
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

## What still fails above 2^32 states
`kMaxJobStateCount` refuses such jobs. Raise it only after this list is empty. No test has run a whole job of that size:
`tests/id64` has single ranks, parts, hashes and stored formats of up to 2^40 states.

**The bounds are not restated.**

| site | state | change |
| --- | --- | --- |
| `verify/kernels/multiset_hash.cpp` | A target is two words, but there are three points: 2^-62 at 2^40 states. | Five points in `id64`. |
| `verify/kernels/hash_coefficients.h` | The target hashes multiply a whole block by a 32-bit coefficient. The proof requires differences below 2^32. | Two words a block. |
| `Key` of the rounds | A heavy block has 78 fingerprint bits, which gives no bound at 2^40. | 89 bits above 2^32 states, and 10 retries in place of 6. |
| `docs/verification.md`, `docs/numbering.md`, `docs/algorithm.md` | All bounds assume 2^32 states. | Recompute. |
| `docs/storage.md` | The loss probabilities are for 12,800 segments. | They grow in proportion to the segment count. |

**These hold an ID in 32 bits.** `narrow_cast` throws, so the job fails and no result is wrong.

| site | value | change |
| --- | --- | --- |
| `refine/hashing/digit_exchange.cpp` | the first state of a range | none if the hash rounds go |
| `refine/rounds/batch_changes.cpp`, `batch_owner.cpp` | the block of an exact change; `Key::order` as an index | none if the batches go |
| `generate`, `interchange`, `dfamin verify`, the library's `Table` | all IDs; they refuse a larger state count | **The generators are needed for a large run.** `Permutation`, `RandomStream` and the labels of the deep families assume 32 bits. |

**These are correct, but slow or large.**

- Ranks do not read each other's arrays in place above 2^32 states, because that mode indexes them with 32 bits.
- A distance jump is skipped if the greatest depth needs over 32 bits.
- The verifier's dense kernel runs only for an output below 2^32 states.
- `Placement`, `OutputLayout`, `scan_chunks` and `hash_input` have a value for each chunk of the job: 31 MB at 16 billion states, and 2 GiB at 2^40.
- `estimate_resources` assumes 32-bit IDs, also for a job with `--id-bits 64`.

**Checks that are missing.** No compiler reports a `<<` that overflows, and nothing forbids a plain `static_cast`. A sanitizer build could
shrink the limit of `narrow_cast`, `LocalIndex` and `Position` to 2^16, so that a small job finds a global value in a local type.
