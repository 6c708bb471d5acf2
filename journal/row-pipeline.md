# From the user's file to stored rows

## Problem
The upload took 750 to 1,200 ns a state against a roofline of about 220, and every stored byte of a row crosses the network about six times: twice
as input, once in the load, twice as output and once in the verification. At 80 MB/s a machine and 2 billion states on 400 machines, a byte a row then
costs as much as 150 ns of processor time. So 14.6 bytes cost more than the whole upload's computation, and bytes came first.

Sizes are exact. Times are processor ns a row on a virtual Zen 5 with a load of 30 to 300 on 32 cores, and vary by 30% or more. `ids`, A and B are
a million rows from the middle of 2 billion states, of `dfamin generate` and two independent generators. `row-costs` prints these figures.

## Each change by itself
Bytes a row, and in parentheses patches:

| | `ids` | A | B | et_open_contents | l7_protocols | snort_dot_star |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0, from a prototype's measurements and [row-coding.md](row-coding.md) | 21 (6.3) | 21 (6.7) | 14 (4.3) | 13.0 | 8.7 | 10.8 |
| chunks of up to 32,768 rows | 14.6 (3.97) | 10.7 (2.85) | 11.0 (3.15) | 12.9 | 8.7 | 10.9 |
| sequential targets, and byte planes | 8.0 | 7.2 | 7.2 | 9.4 | 5.4 | 5.6 |
| the band packer | **7.7** (3.95) | **6.9** (2.78) | **6.7** (2.99) | 9.2 | 5.3 | 5.6 |

Automata under 2^22 states keep their chunks, and larger ones have at least 512, so that they still spread over the ranks.

## Targets
Targets were 10.0 of the 14.6 bytes. On `ids`, 65% of them are 1 or 2 above an earlier one, but the old model had only the greatest target and one for each
symbol. Bytes a row of targets and symbols:

| model | `ids` | A | B | et_open_contents | snort_dot_star |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0.4.0 | 12.26 | 8.57 | 9.07 | 9.89 | 9.63 |
| 4 cursors; escapes from 16 ranges of 2^16 | 5.82 | 5.14 | 5.87 | 6.94 | 4.62 |
| and the successor of the greatest target | 5.75 | 5.10 | 5.87 | 6.71 | 4.38 |
| **the same, with 32 ranges of 2^14** | 5.85 | 5.05 | 5.44 | 6.62 | 4.19 |
| 8 cursors, 16 ranges | 5.71 | 5.07 | 5.75 | 6.70 | 4.38 |
| the same, with steps up to 4 | 5.54 | 5.01 | 5.66 | 6.48 | 4.22 |
| 4 cursors, 16 ranges, and 4 recent targets of each symbol | 5.74 | 5.07 | 5.50 | 6.58 | 4.35 |
| 4 cursors, 16 ranges, and matches of earlier patches, which imply the symbol | 5.65 | 4.62 | 5.04 | 6.15 | 4.32 |

The chosen model has steps up to 3, so that a token has 4 bits. The last row would couple the streams of symbols and targets, and was left out.
Decoding did not get faster, as had been hoped: 38 ns before and about 50 after, on `ids`. zstd takes over a third of the encoding and decoding.

## The packer
Patches a row / ns, alternating on each chunk. The first row also pays for the first touch of the chunk.

| search | `ids` | A | B | et_mixed_large |
| --- | --- | --- | --- | --- |
| greedy, 0.4.0 | 4.01 / 334 | 2.86 / 413 | 3.08 / 260 | 1.55 / 80 |
| greedy, with the patches 4 rows later | 4.01 / 325 | 2.86 / 358 | 3.08 / 267 | 1.55 / 66 |
| the same, 8 probes | 4.54 / 204 | 3.00 / 255 | 3.33 / 195 | 1.55 / 57 |
| 16 bands | 4.06 / 128 | 2.87 / 135 | 3.04 / 112 | 1.46 / 72 |
| **16 bands, the nearest of equal candidates** | 4.05 / 120 | 2.85 / 137 | 3.01 / 115 | 1.45 / 73 |
| 16 bands that every row updates | 4.39 / 109 | 3.31 / 128 | 3.49 / 104 | 2.11 / 76 |
| 8 bands | 4.58 / 98 | 3.21 / 106 | 3.23 / 87 | 1.54 / 54 |

Those bands were contiguous. The product's are strided, which needs no shuffles across lanes and fits any symbol count. They find 2% fewer
patches on these inputs, but 10% more on unsorted `sharded` rows. An exhaustive search would save only 6 to 10%. In `row-costs`, whose chunk is not in the cache, the
packer took 170 to 230 ns against 190 to 245 before, so most of the table's gain does not show on a machine whose memory is that busy.

## Output
A row whose reference is dropped inherits its patches. With 3% of the rows dropped, that takes 20 to 30 ns, and adds 5% to the patches of a selected row.
A patch costs about 2 bytes that cross the network three times, and a search about 130 ns, so the search pays from half a patch a row on.
Beyond that budget the selected rows are packed again. Output pieces have no hidden rows, which would have touched every reader and digest.

## The upload
`dfamin upload` to one node, three alternating runs each. The times are processor ns a row.

| input | release | client | node | bytes | client's peak, MB |
| --- | --- | --- | --- | ---: | ---: |
| `ids`, 17 million states, edge list | 0.4.0 | 900 to 1,020 | 340 to 360 | 20.2 | 55 |
| | now | 560 to 610 | 260 to 290 | 7.8 | 80 |
| `ids` hashed, 60 million | 0.4.0 | 1,700 to 2,030 | 400 to 470 | 23.0 | 600 |
| | now | 1,710 to 2,180 | 360 to 400 | 22.9 | 645 |
| `random`, 17 million | 0.4.0 | 870 to 960 | 1,270 to 1,290 | 198 | 170 |
| | now | 1,120 to 1,450 | 1,320 to 1,660 | 198 | 320 |

**The roofline of 220 ns was missed by a factor of about four.** `pread` alone takes 65 to 110 ns, the packer 170, the encoding 115, and the receiver's
three hashes 90. The receiver's batches save 8 MiB a request, but no measurable time. XXH3 with AVX2 would save 7 of its 29 ns.

Random rows are slower: a piece no longer fits the cache, and the uploader's failed trial is larger. The node also decoded each segment again for its
estimate, because a segment now has one such piece. It no longer does; the table is from before that.

A download of 5.7 million rows on two threads took 1.8 to 2.1 s and 100 MB, against 2.5 to 3.3 s and 50 MB with 0.4.0.

## Scattered numberings
The uploader's trial has only a few chunks now, and so shows less: 8.5 in place of 14.7 on hashed `ids` with 20 symbols. Its threshold fell from 9 to 6.75,
and rows are tried from 24 bytes in place of 32.

Larger chunks do not help sorted windows: 2.5 million `sharded` rows of 2 billion take 40.6 bytes, against 41.2. Of their 10.6 patches, 8.6 have
a target that is new in the piece, and an exhaustive search would save 3%. Those targets are at nearly equal offsets in the ranges of different workers. A model of that might save 15%,
by an estimate; it would fit one kind of numbering, and was not built.

The steps of the renumbering pack rows by index and expand them in place, which removes two copies from each. The gain was within the noise.
With 46 bytes a state on 12 ranks, no step of it had a heap above 40.

Admission had assumed that an ordered copy has no references at all. But a job keeps its numbering only below `4.5 + 1.25 s` patches, and every 64th
row of a sorted piece has no closer neighbors than the job's sample, so the receiver now packs those. That is an argument, not a proof.
It also replaces a sort of the targets of each sampled row.
