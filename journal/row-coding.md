# Coding rows and records

## Problem
A row of 64 targets is 260 bytes, or 772 as edge records. Rows cross the network several times, and the edge index
has about two entries per patch, so the number of patches sets both bytes and memory. Packing runs on the input and
on the output, and the reference minimizer spends only 2 to 6 µs on a row of the samples.

Times are CPU ns per row from single runs on a shared, loaded EPYC with AVX-512, and vary by about 30%. Counts are
exact. `ids` is 500,000 rows from the middle of a 2-billion-state automaton.

## Choosing the reference row
Patches per row, and in parentheses the time of `pack_rows`:

| search | et_open_contents | l7_protocols | snort_bounded_repeat | `ids` |
| --- | --- | --- | --- | --- |
| hashes of 4 bands of symbols | 8.20 (194) | 3.87 (158) | 1.10 (89) | |
| 8 bands | 4.99 (175) | 3.85 (155) | 1.10 (124) | |
| 8 bands, skipped if the previous row needs one patch | 4.99 (142) | 3.86 (126) | 1.11 (33) | 8.78 (170) |
| the same with 16 bands (commit 8909d91) | 4.40 (217) | 3.83 (199) | 1.11 (38) | 6.65 (209) |
| last row that patched a differing target, 4 probes | 5.97 (146) | 3.68 (90) | 1.03 (27) | 10.44 (165) |
| the same, 8 probes | 4.40 (183) | 3.66 (109) | 1.03 (29) | 7.61 (182) |
| **the same, 16 probes, one per distinct target** | 4.09 (199) | 3.59 (115) | 1.03 (35) | 6.35 (209) |
| nearest of all earlier rows of the chunk | 3.86 (7,053) | 3.54 (5,058) | | 5.85 (5,614) |

Banded hashing was the first guess. It pays for every band on every row, and fails when a row differs from its best
match in ten or more symbols, which is common with 40,000 patterns. The target index is written once per patch, stops
when no difference is left, and is within 9% of the exhaustive search.

The first version took 330 to 490 ns a row. It stored a comparison mask as two bytes and loaded it as eight, which
stalls store forwarding. A load of the stored width gave 120 to 175 ns.

A later pass started from the 16 probes. Patches per row, and the best time of seven alternating runs on 40 chunks; `ids`
has 4 million states:

| variant | et_anchored | et_open_contents | snort_dot_star | `ids` |
| --- | --- | --- | --- | --- |
| before | 1.00 (82) | 4.38 (244) | 5.24 (159) | 6.53 (223) |
| no probe for a target above all earlier ones; code specialized for 64 symbols | 1.00 (55) | 4.38 (202) | 5.24 (158) | 6.44 (195) |
| **the same, probing the lowest and highest symbol in turn** | 1.00 (44) | 4.36 (207) | 5.24 (185) | 6.21 (197) |
| the same, highest symbol only | 1.00 (51) | 4.36 (207) | 5.26 (170) | 6.17 (266) |

Two or four probes at once, without branches, should have overlapped the cache misses, but the extra probes used up the gain.
Probing the greatest target first needed fewer probes, and gave 15% more patches on `ids`.

On random rows the search gains nothing, so after 16 literal rows only every 16th is examined (70 to 95 ns a row).
At first a row was literal only with 64 distinct targets. Chance repeats then kept the search on, and 4,096 random
states took 5.0 bytes a transition. Now a row with patches for over 7/8 of its symbols is literal: 4.1 bytes.

## Bytes per row
| input | zstd -1 per chunk | plain form | compressed form | compress / decompress, ns |
| --- | --- | --- | --- | --- |
| et_anchored | 5.0 | 14.6 | 3.3 | 138 / 66 |
| et_open_contents | 27.4 | 32.5 | 13.0 | 189 / 98 |
| l7_protocols | 21.1 | 30.5 | 8.7 | 208 / 98 |
| snort_bounded_repeat | 5.1 | 14.2 | 0.26 | 28 / 20 |
| snort_dot_star | 23.0 | 41.0 | 10.8 | 231 / 115 |
| zeek_long_offset | 4.7 | 14.5 | 0.91 | 65 / 34 |
| `ids` | 29.4 | 46.1 | 20.7 | 346 / 117 |
| `sink`, 4 million states | 159 | 300 | 152 | 1,026 / 426 |
| `random`, 4 million states | 213 | 264 | 178 | 588 / 144 |

Targets are 15 of the 20.7 bytes on `ids`; only one model for them was tried. The entropy of `random` is 175 bytes.
On the samples, decoding and validating the plain form takes 8 to 30 ns, unpacking 12 to 34 and the digest 23 to 47.

## Records
`encode_records` encodes 1.1 to 1.6 GB/s and decodes 1.8 to 3.7 GB/s. On one in eight of its calls in a job of 4 million
`ids` states on 8 nodes:

| records | raw, MB | `encode_records` | then zstd -1 | zstd -1 alone |
| --- | --- | --- | --- | --- |
| one word | 54 | 22.0 | 16.9 | 33.9 |
| two words | 136 | 38.6 | 33.7 | 50.8 |
| five words (keys) | 101 | 46.6 | 44.1 | 34.3 |

A zstd pass would save 12% of the bytes. We estimate that it costs two cores about the time that it saves at 41 MB/s,
and left it out. The surprise is that zstd alone wins on keys: one fingerprint recurs in several blocks of a message.
We expect few such repeats once the keys are spread over 800 owners, but have not measured that.

## Edge lists
A part of 5 million `ids` states (3.86 GB, in memory), read, packed and compressed:

| order | threads | seconds | peak memory |
| --- | --- | --- | --- |
| by source | 2 | 2.6 | 21 MB |
| by source | 8 | 1.2 | 45 MB |
| shuffled | 2 | 12.8 | 746 MB |

Shuffled records are partitioned into a temporary file. Re-reading the input once per window of states needs no such
file, but is quadratic: 500 passes over 1.5 TB with 1 GiB of memory. It was not built.

## Writing files
Seconds to write and sync 512 MiB, range of three runs:

| method | ext4 | tmpfs |
| --- | --- | --- |
| **one thread, writeback started every 4 MiB** | 0.18 to 0.28 | 0.41 to 0.55 |
| 8 threads, `pwrite` | 0.30 to 0.39 | 0.43 to 0.63 |
| 8 threads, `mmap` | 4.0 to 5.3 | 0.96 to 1.08 |
| 8 threads, `O_DIRECT` | 0.23 to 0.31 | 0.47 to 0.57 |

Parallel writes were expected to win, and did not. Threads decode and format rows, and one thread writes.
Into space that `fallocate` had reserved on tmpfs, one thread's `pwrite` took 0.14 to 0.15 s and 8 threads with `mmap` 0.10 to
0.12 s, or 0.13 to 0.17 s with `MADV_POPULATE_WRITE`: too little for a second write path.

## Expanding rows
A scalar store of a patch stalls the next vector load of that row. Blending the patches in AVX-512 registers instead halved
`unpack_table` at one patch per row (25 to 13 ns), but raised it from 22 to 30 ns on `ids`. Not kept.
