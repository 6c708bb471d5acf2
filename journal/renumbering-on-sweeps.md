# Scattered numberings on the sweep engine

## Problem
Compilers own states by hash, so `sharded` is the realistic numbering. Its target is 30 s more than the native one on 400 machines. The stage of
[renumbering.md](renumbering.md) was fitted to the old engine, and a model had put a sort within the node at the same cost. **The goal was to halve the cost of the better
design. That was missed:** on rows of 2 billion states the bytes fell by 2 to 36%, and on whole jobs of 9 million the processor time hardly moved.

Counts are exact. Times are processor ns a state on a virtual Zen 5 with a load of 50 to 300 on 32 cores. They are single runs unless stated, and vary by 20% or more.
A and B are the two independent generators. `traffic-benchmark --workers 400` shards any input by a true hash; the generator's `sharded` deals the states more evenly.

## An 800th of 2 billion states
2.5 million rows, the share of one rank, before this work:

| | patches, unsorted / sorted | distinct targets of the rank | bytes, unsorted / sorted |
| --- | ---: | ---: | ---: |
| `product`, sharded | 12.5 / 12.5 | 11.0 | 49.9 / 43.1 |
| `ids`, sharded | 36.6 / 13.5 | 11.0 | 120 / 53.0 |
| `product`, hashed | 56.6 / 15.9 | 14.3 | 204 / 68.7 |
| `ids`, hashed | 63.9 / 12.9 | 10.6 | 233 / 56.7 |

The uploader was right not to sort sharded `product`: the 6.8 bytes come from another coding of the targets, which only permuted pieces could use.

## Within the ranks, or globally
Commit 4576e236 has the prototype: `--sort-within-ranks --renumbering never` permutes the states of each rank, so that the unchanged engine has the ghosts and
messages of that design. Its own sort is not counted. 9 million states of 400 workers, on 128 ranks, with the engine of fa96f727:

| input | design | ns | bytes sent | stored | exchanges | peak heap |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `product` | native | 6,070 | 76 | 13 | 181 | |
| | sharded, as it is | 18,090 | 356 | 51 | 204 | |
| | within the ranks | 13,170 | 278 | 30 | 220 | 367 |
| | **global** | 10,630 | 174 | 44 | 275 | |
| `ids` | native | 7,860 | 118 | 27 | 156 | |
| | within the ranks | 12,550 | 288 | 48 | 195 | 398 |
| | **global** | 13,050 | 233 | 68 | 280 | 227 |

At 25 ns a byte sent or stored, and 7.5 ns an exchange, global wins on `product` by 4.4 µs, and comes within 0.3 µs on `ids`. At full size a rank has an 800th of the states
and not a 128th, so the local design has more ghosts still: 11 a state. Those cannot spill, and take about 145 bytes where the target is 60. **Global stays.**

## The decision
| problem | change |
| --- | --- |
| A sample of one chunk in 64 is no denser than one of up to 64 workers, so sorting it shows no gain, although sorting all rows does. | The gain is extrapolated from the patches of every 8th row of the sorted sample. Random rows have no such trend. |
| The threshold of 4.5 was below native `ids`, which then sorted its sample in every job. | It is 8. The table above prices a unit of `u + 2 l` at about 1 µs, and the stage with its effect on the engine at 8.5 µs. That is one coarse fit, with `u` and `l` from the part of 2 billion states. |
| A native load took 13 exchanges. | A compact input is loaded first, and measured in one operation. The operations of the decision fell from 7 or 11 to 1. |

docs/reference/numbering.md has the bounds on a wrong decision. At 4.2 million states, hashed `ids` and `mixed` are renumbered; `random`, `sink` and `literal` are not.

### Few symbols
A run of sharded `ids` with 4.4 billion states and 4 symbols kept its numbering, and ran out of memory in the search's forest. 9 million states of 400 workers, on 64 ranks:

| symbols | `u` | gain by the rule | design | ns | bytes sent | stored | exchanges | heap of the forest |
| ---: | ---: | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| 4 | 2.0 | 0.1 | kept | 6,770 | 308 | 47 | 230 | 152 |
| | | | renumbered | 7,170 | 244 | 50 | 296 | 141 |
| 8 | 4.2 | 6.3 | kept | 7,060 | 236 | 40 | 191 | 177 |
| | | | renumbered | 6,330 | 166 | 43 | 247 | 138 |

So that decision was a tie, and a renumbering would not have saved the job. But 8 symbols were wrongly kept, and admission would have assumed that they are renumbered.
The threshold now falls to 5 with the symbols, and admission applies the same rule before it expects fewer patches of unsorted rows.

## Each change by itself
| change | input | before | after |
| --- | --- | ---: | ---: |
| An ordered piece may use the coding of permuted ones, by a trial on 16,384 targets. | part of sharded `product` | 49.9 bytes | at most 40.0 |
| A target is its range, and its distance from the last one in that range. | the same | 21.5 bits a target | 16.3, or 31.9 bytes a row |
| | the same, sorted, as in the shuffle and the output | 43.1 bytes | 37.6 |
| | part of sharded `ids`, sorted | 53.0 bytes | 52.1 |
| zstd hardly searches the widths of those distances for matches. | pieces of 800 rows | 74 to 96 ns | 31 to 40 |
| A rank has 2 batches and buckets in place of 4 where pieces would be under 1,024 rows. Each piece costs 50 to 90 µs. | shuffle of `ids`, 128 ranks | 54.7 bytes | 37.7 |
| A permuted input is decoded once for both samples. | `product`, 48 ranks | 345 ns | 183 |
| The uploader tries 6 chunks first, and nothing if no transition repeats. With the codings above. | `estimate` of sharded `product`, three runs | 700 to 820 ns | 515 to 635 |
| The same, and the bit packing uses the widest vectors. | upload of `random`, client, four runs; 0.4.0 takes 555 to 717 | 813 to 885 ns | 548 to 684 |
| A part that is not cached leaves the page cache behind the reader. | 768 bytes of `pread`, two runs of a model | 197, 400 ns | 125, 121 |

The packer's shortcut for rows without symbol sets, the inlined comparisons of the sort, and skipping the validation of stored pieces were not measured by themselves.
The larger batches double the heap of the shuffle, to 210 bytes a state on 48 ranks, if memory is ample. Where a first touch costs 3 ns a byte, that may cancel their gain.

The whole stage on 9 million states and 48 ranks, before / after, side by side. It omits the uploader, which no longer sorts sharded `product` at this size:

| input | 400 workers: ns | bytes sent | fully permuted: ns | bytes sent |
| --- | ---: | ---: | ---: | ---: |
| `product` | 2,590 / 2,660 | 61 / 56 | 2,770 / 2,400 | 60 / 59 |
| `ids` | 3,130 / 3,240 | 71 / 63 | 3,410 / 3,170 | 71 / 64 |
| A | 2,480 / 2,530 | 62 / 52 | 2,820 / 2,650 | 68 / 57 |
| B | 3,430 / 3,290 | 79 / 66 | 3,390 / 3,150 | 81 / 68 |

For sharded `ids`, the 3,240 ns are 180 for the samples, 670 for the shuffle, 490 for the sort, 250 for the translation, 610 for the result and 1,030 for its check.
The benchmark needs the node's `MALLOC_CONF` for these figures; with its default allocator, page faults add up to 3 µs. All eight take sweep rounds.

## What failed
| idea | result |
| --- | --- |
| The shuffle keeps the patches of each row whose reference has the same bucket, and packs only the others. | The same bytes, and under 100 of 900 ns: the appends cost what the packer did. |
| Sorting by one-byte hashes of the targets, which fit one cache line. | 6% more bytes on `product`, and no clear gain in time. |
| A fixed order of the symbols, which would let a rank read its range of each sorted window directly. | Up to 2.7 times the patches. |
| A mask of the patched symbols in place of their compressed list. | 8 bytes a row against 4.7. |
| Up to 8 last targets in each range. | 6% fewer bits on `ids`, and none on `product`. |
| `O_DIRECT`, `RWF_DONTCACHE` or `mmap` for the part. | The first two are slower. A mapping saves 65 of 130 ns on cached pages, but a truncated file would end the process. |

## What remains
A scattered row of 32 to 53 bytes is stored, read, shuffled, stored as output and read back, and most of it is the entropy of 11 distinct targets. At the measured prices
that alone is 35 to 55 s on 400 machines, so 30 s needs fewer crossings. A node could keep the segments that it has received, which saves one of them.
The engine also costs more on renumbered rows: the order proof fails, so `product` takes about 55 more exchanges and 14 more bytes for reachability.

## Disk
Admission demanded the saves of jumps, the largest ordered copy, and room to write during the loss of a minority, all from a cluster whose memory could hold none of them.
Peak scratch files with 46 bytes of memory a state were 108 bytes a state for `ids` and 88 for renumbered `product`; the log, state map and certificate took 9 to 14.

| GiB on each of 16 machines, with the input | before | after |
| --- | ---: | ---: |
| `product` | 93 | 19 |
| `ids` | 102 | 24 |
| `product`, sharded; fewest machines by memory | 182; 62 | 43; 14 |
| `ids`, sharded | 313; 69 | 57; 15 |

The first attempt set space aside for each outage that the memory survives. That took 29 GiB for `product` on 16 machines, and would grow with further machines.
No job of this size has run on such disks, and the predicted patches of a renumbered input of this size are not measured.
