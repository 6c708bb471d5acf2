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

## Server

cpp-httplib holds a pool thread for each open connection, so idle clients would starve the others. It was not built.
The server uses Boost.Beast's parser on asynchronous sockets, and takes a thread only for a request that has arrived whole.
The first version shared four threads through strands. ThreadSanitizer reported races in Asio's reference count of a
strand, which uses fences that it does not model; four single-threaded loops need no strands.

## A bug that a test found

Several subcommands shared one options object. CLI11 applies an environment variable to subcommands that are not run as
well, so `DFAMIN_CONFIG` overwrote `--config`, and a command could reach the wrong cluster.
