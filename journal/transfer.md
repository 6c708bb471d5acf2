# Moving automata between clients and nodes

## Problem

One client should move 1 GB/s of file, 400 should upload at once over links of about 40 MB/s, and any node may die
or pause during a request.

## Rows are compressed on the client

The client validates and packs rows, and sends segments of 4 MiB that the node decodes once more and stores. A segment
earns a receipt that any node accepts, so a retry can go anywhere.

| input | file | sent | client CPU, upload | client CPU, download |
| --- | --- | --- | --- | --- |
| `ids`, 5M states, edge list | 3.86 GB | 89 MB | 4.0 to 4.6 s | |
| `ids`, 10M states, table | 2.60 GB | 183 MB | 5.6 to 6.0 s | 4.0 to 4.2 s |
| `random`, 4M states, table | 1.04 GB | 712 MB | 2.3 to 3.6 s | 3.0 to 3.1 s |

About half of a download's CPU time is in the kernel. The three nodes together used 2.8 s of CPU for the edge list and
11 s for `random`, with no function above 7% of the profile. The coordinator used half as much as each other node,
since it only stored fragments.

## Rates and the number of connections

GB/s of file, three alternating runs, three local nodes, files and data in tmpfs, client pinned to 8 of 32 cores.
**The machine had a load average of 90 to 120 throughout, and the client got about one core's worth of time or less in
most runs.** The table compares the options; it does not show what an idle machine does.

| | 1 connection | 6 up, 4 down (chosen) | 16 up, 8 down |
| --- | --- | --- | --- |
| upload `ids` edge list | 0.35, 0.68, 0.40 | 0.52, 0.67, 0.38 | 0.60, 0.63, 0.36 |
| upload `ids` table | 0.35, 0.23, 0.23 | 0.92, 0.23, 0.34 | 0.69, 0.33, 0.32 |
| upload `random` | 0.10, 0.10, 0.10 | 0.25, 0.28, 0.17 | 0.22, 0.25, 0.16 |
| download `ids` | 0.41, 0.33, 0.33 | 0.31, 0.27, 0.31 | 0.19, 0.34, 0.25 |
| download `random` | 0.13, 0.16, 0.11 | 0.24, 0.33, 0.19 | 0.26, 0.21, 0.17 |

A few connections double the rate of incompressible rows, and more gain nothing. For `ids` they made no clear difference.

At a load average of about 70, 400 processes that each uploaded one of 400 parts (2.5 GB in all) finished in 5.8 s without
an error. One process took 8.0 s for the same 400 parts: it begins them one after another, with a request each.

## Telling a paused node from a busy one

A paused process still acknowledges TCP, so keep-alive does not find it, and a request timeout must be long enough for
a segment that queues behind other clients. So a node sends `102 Processing` twice a second while it works, and the client
leaves after 2 s of silence, or 1 s in the handshake. With one of three nodes paused, `status` took 1.05 s when it chose
that node first (3 of 12 runs) and 0.05 s otherwise.

Wrong guess: that heartbeats cover partitions too. A node that is cut off from its peers but not from the client keeps
sending them until its etcd call times out, and one such node could use up a short retry timeout while the majority was
healthy. The client now tries every node, up to 8, before it gives up.

## Slow links

Over 1 Mbit/s, three limits each ended an upload: 120 s for a whole request, the node's 256 KiB in 20 s on each of six
connections, and the 2 s of silence. The last was the surprise: libcurl counts a byte as sent once the kernel has it, so the
client saw no progress while the socket drained. `TCP_NOTSENT_LOWAT` on the client would not see a proxy's buffer. So the node
answers `100 Continue` while a body arrives, a body may pause for as long as it has progressed (up to 30 s), and both long
timeouts restart with each byte.

With `tbf rate 1mbit latency 400ms` on a veth pair, 21.9 MB (175 s at the line rate) now upload in 184 s and download in 182 s.
Release 0.1.0 gave up the upload after 64 s. One run each.

## Many small parts

Each part cost a session, a segment, a receipt batch and a manifest, each with a disk sync. For 5,000 parts on a loaded machine,
dropping all but the segment and using 16 connections gave 4.0 to 5.5 s, with 8 s of CPU in three nodes; the same rows as one file
took 0.4 s. So adjacent small parts now share a segment and a record (1.0 to 1.3 s). The record keeps each member's hash, because
a command may repeat any subset. If two clients group overlapping subsets at once, the loser lists the parts again and regroups.

## Uploads on two cores

`dfamin upload --threads 2` and one node, pinned together to two cores of an idle EPYC; files in the page cache. Seconds, as
the median (range) of three alternating runs. The edge lists have 5 million states (3.9 GB), which `cat` reads in 0.33 s.

| input | 0.1.0 | now |
| --- | --- | --- |
| `generate ids` | 2.06 (1.90-2.14) | 2.23 (2.06-2.24) |
| `ids` of an independent generator | 1.48 (1.44-1.50) | 1.73 (1.61-1.78) |
| the same, shuffled | 5.85 (5.76-6.43) | 3.69 (3.64-4.19) |
| 2,000 tables of 100 states | 9.79 (9.02-11.12) | 0.47 (0.46-0.49) |

Sorted files got slower by the [hash and digest](input-identity.md). Their client spends about 28% of its time on packing rows,
15% in the kernel's copy and 11% on parsing records. Two rewrites of that parser gained nothing: one pass with a separate
vector sum was as fast, and Highway's `LoadInterleaved3` slower. Shuffled records used to pass through `encode_records`, which
took over a third of the time; they are now packed into whole bytes directly. The 9.3 s of the 400-machine run are not explained
by this profile: whether those machines waited for their disks was not measured.

## Server

cpp-httplib holds a pool thread for each open connection, so idle clients would starve the others. It was not built.
The server uses Boost.Beast's parser on asynchronous sockets, and takes a thread only for a request that has arrived whole.
The first version shared four threads through strands. ThreadSanitizer reported races in Asio's reference count of a
strand, which uses fences that it does not model; four single-threaded loops need no strands.

## A bug that a test found

Several subcommands shared one options object. CLI11 applies an environment variable to subcommands that are not run as
well, so `DFAMIN_CONFIG` overwrote `--config`, and a command could reach the wrong cluster.
