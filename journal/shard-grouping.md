# Shard files on a cluster

## Problem

2 billion states are 128 billion records, 2.5 TB, anywhere on 400 machines. A byte sent for each state costs 0.25 s there, and 100 ns a state 1 s. Raw records
are 1,280 bytes a state, so nothing may store or send them raw. docs/design/shard-grouping.md has the design and the proof.

## Where the grouping belongs

| option | verdict |
| --- | --- |
| A stage of the checkpoint, like the renumbering | The job's record would keep a guessed shape. Planning, the ID width, the status and downloads all read that shape. |
| An epoch of its own, which ends by rewriting the job's specification and queueing it again | Chosen. The engine, the checkpoint and the scheduler did not change, and the job is planned by exact figures. It costs a second start of an epoch, and `bytes_sent` omits the first. |

The check runs at the start of the next epoch, so it reads everything from storage, perhaps on other nodes. The engine commits only after it, so any checkpoint implies that it has passed.

A shard file travels as a part of one row. That kept receipts, batches, conflicts and seals as they were. The tables of item 2 likewise share the hash of the symbol names. The price is
that all uploads must have the same set of tables, or none.

## The check

| option | verdict |
| --- | --- |
| Route the records again, and compare exactly | three more crossings of the network for each byte |
| The verifier's multiset hash, a product | three or four modular products for each record on both sides |
| A sum of monomials, F(source) G(symbol) H(target) | Chosen. It factorizes: two additions for each record, and one product at each point for a patched cell. A multiplicity is a coefficient. |

shard-files.md rejected a multiset hash because of duplicates. The answer is to let the grouping list them, untrusted: a repetition can only add copies of a record that the rows have, so equal multisets imply equal sets.

## Bytes

`ids` with 4.4 million states and 64 symbols. Stored bytes a state:

| numbering, layout | dense parts | records, codes in byte planes | records, codes in one frame |
| --- | ---: | ---: | ---: |
| native, by source | 8.2 | 30.7 | 22.2 |
| sharded, by source | 11.2 | 61.6 | 49.2 |
| sharded, at the target's owner of 16 | | 85.5 | 72.2 |
| sharded, shuffled | | 161.5 | the same: its runs are short |

Planes suit entropy coding, but zstd then finds each repeated row twice. The codes alone, by source in the sharded numbering: planes at level 1 took 35.4 bytes and 6.6 ns a record, one frame 28.0 and 4.8 ns,
level 3 22.3 and 7.6 ns, level 5 21.4 and 19.8 ns. Level 3 wins at the prices above.

Dense parts get their 11 bytes by sorting millions of rows. Records could too, if a piece's sources need not ascend, but every piece would then span many ranks. Not built: it is the largest gain that is left for files by source.

The first version read whole segments, sampled them, and exchanged every piece. Now each piece's header has a sample, so the ranges are known before any record is read, and a piece with one owner
is read by that rank. By construction that removes the exchange, half of the crossings, for files by source. On loopback it does not show.

## Tables

The writer sorts scattered rows within a table. With tables of one batch, about 250,000 rows, the rows took 39 bytes a state. With half of the memory budget, here all 1.1 million rows of a rank,
they took 16, and the nodes' processor time for the job fell from 69 to 56 s. The peak of a node rose from 370 to 680 MB.

## Time

Processor seconds on 4 nodes of one thread, on a machine with a load of 200 and 40% steal, one run each. The control plane was compiled with `-O0`. The client also decompresses 5.6 GB of zstd.

| input | client | nodes: upload | nodes: job | version |
| --- | ---: | ---: | ---: | --- |
| dense, native | 2.1 | 1.3 | 21.9 | |
| dense, sharded | 5.5 | 1.6 | 30.6 | |
| records, native, by source | 16.9 | 3.0 | 37.0 | before the larger tables, which do not apply |
| records, sharded, by source | 16.8 | 4.7 | 56.3 | last |
| records, sharded, at the target's owner | 22.8 | 7.2 | 76.0 | before the larger tables |
| records, sharded, shuffled | 49.9 | 14.2 | 122.0 | first |

So files by source cost 2.1 times the processor time of dense parts in the sharded numbering, and shuffled ones 4.9 times. The uploader takes about 45 ns a record here: zstd 27%, the entries 15%, page faults and copies 15%.
Moving its hash table's pointers into registers and its checksum into the reading loop gained about 15%, together with the single frame, in two pairs of runs. I had guessed 15 ns.

On generator B (9 million states, not tuned on), with the records at the target's owner of 8, they took 9.2 bytes a state against 2.4, and 65 processor seconds in all against 29. The digest was that of `minimize`.

## Admission

The first guess counted one patch for each entry. It refused the sharded `ids` on four nodes of 300 MiB, for 969 MB. With a quarter of a patch the job is accepted, and peaks at 219 MB a node. Its small tables
are not sorted then, so the estimate after the grouping is 797 MB instead of 477: on less memory it would have stalled.
