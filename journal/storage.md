# Storage: wide erasure codes without per-segment metadata

## Problem

A job reads every one of its segments, so one unreadable segment stalls it. It must carry on without a random 40 of
400 machines, and bytes and messages on the wire are its largest cost.

Times below are from one shared 32-core AMD EPYC virtual machine with ext4, at a load average of 40 to 100, so
they vary by a factor of two. Byte counts do not. Nothing here was measured on a real network.

## Replication or erasure coding

`stall_simulation`: 12,800 segments, 200,000 random cuts of 40 in 400, and the union bound of the exact tails.

| layout | bytes | stalled trials | bound |
| --- | --- | --- | --- |
| 3 replicas on random nodes | 3x | 199,998 | 1 |
| 3 replicas in disjoint groups | 3x | 23,533 | 0.12 |
| 5 replicas on random nodes | 5x | 19,280 | 0.10 |
| 5 replicas in disjoint groups | 5x | 130 | 6.3e-4 |
| **13 disjoint stripes of 15 or 16 + 15** | 2x | 0 | 5.7e-9 |
| the same, if only the quorum is ever stored | 1.7x | 21 | 7.3e-4 |

The price is the degraded read, which fetches its range from 16 holders: with 4 of 31 nodes down, reads moved 3.0
times the payload. Interleaving a segment over its fragments in small cells would remove most of that, but would
make every healthy 45 KB read touch 12 holders instead of one. Not built: healthy reads are the common case.

## Finding a segment

A record per segment would put thousands of writes a second into etcd. A mutable table of stripes needs a new
generation for each membership change, and a way to learn that an old generation is unused. The placement log needs
neither: it records only joins and leaves, and each node computes the stripes of any version and replays the later
changes on them. The cost is that `stripe.cpp` is now a stored format, which a test pins.

With no list of segments, repair is anti-entropy between stripe peers. It cannot tell the remains of an interrupted
write from a lost segment, so it counts both as unrecoverable and deletes neither before the job is deleted.

## Files

A script wrote 1,024 fragments, three alternating runs, while a second thread appended and synced as etcd does.

| layout | 1,000 bytes, batches of 8 | 256 KiB | longest fsync of the second thread, 256 KiB |
| --- | --- | --- | --- |
| a file per fragment | 0.46 to 0.81 s | 0.58 to 0.87 s | 1 to 8 ms |
| **pack file, fsync per 8 MiB** | 0.05 to 0.07 s | 0.21 to 0.23 s | 2 to 6 ms |
| pack file, one fsync for 256 MiB | | 0.13 to 0.15 s | 24 to 50 ms |

## Small segments

A 1,000-byte write on 31 nodes, median latency of three alternating runs: 3.9, 7.5 and 2.5 ms coded (31 calls);
1.4, 2.5 and 3.6 ms copied (9 calls). The times overlap, so the choice rests on the calls: 9 instead of 31 to write,
and 1 instead of 16 to read, spread over 9 holders. The stall bound rises from 5.7e-9 to 1.7e-7.

## Hedging

A hedged read costs 16 times its bytes, so a fixed timeout would turn overload into more overload. Both reads and
writes wait until the delay has cost as much as the hedge would, counting all late holders together. With 4 of 31
nodes paused and never reported, reading 67 MB a node took 7.1 to 7.7 s, against 3.2 to 4.3 s once they were reported
and 1.0 to 2.1 s with none down. Healthy reads moved 1.00 times the payload despite the load: no needless hedges.

## What failed

- The first write hedge had no cost term. On 31 overloaded nodes one writer sent 1.32 times the mean. With the term,
  the busiest sent 1.01 times the mean in three runs.
- A write that found too few holders kept resending to the holders of its last plan, which need not be the nodes
  that come back. A test of a returning majority hung. The last resort now copies to every slot of the stripe, one
  large segment at a time.
- One fragment that could not be rebuilt ended the repair pass, and so blocked all fragments after it.
- Wrong guess: that coding would matter. ISA-L was about 3% of a profile of the benchmark; the kernel's allocation of
  fresh pages and copying were the largest items.

## Reporting redundancy under load

The first version cleared `is_fully_redundant` while any fragment was in flight, and told a node about its missed
writes only when the writer was idle. With jobs back to back the flag stayed false for all 180 s of the schedule
`repair_under_load`. Ignoring calls younger than a few seconds would have let the flag claim fragments that no disk
has. Instead only acknowledged writes count, and a busy writer notifies every 9 s. The flag also waits for the
scrub at start; before, a node that restarted with corrupt fragments could report true.
