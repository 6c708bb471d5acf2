# Control messages

## Problem

Nodes exchanged JSON text (membership), MessagePack (jobs) and hand-written bytes (the mirror). Each message had a list
of its fields, and a field that was missing from the list silently arrived as zero.

## Options

One `WorkerReport`, which the coordinator decodes for every node; CPU time, the worst of three runs of 100,000:

| encoding | bytes | encode | decode |
| --- | ---: | ---: | ---: |
| MessagePack through nlohmann-json, as in 0.1.0 | 412 | 5.4 µs | 8.4 µs |
| **cereal's binary archive, with the fields from Boost.PFR** | 184 | 0.6 µs | 0.5 µs |

Either is negligible at 1,000 nodes, which are polled every 3 s. cereal was chosen because it needs no field lists and
carries etcd's binary values, which JSON text cannot. Its header adds 0.3 to 1.2 s to a file that takes 5 s to compile.
Protocol Buffers were not tried: their benefit is compatibility between versions, and only equal versions connect.

cereal allocates whatever size a message claims, so a hook bounds it. Stored records stay JSON, and bulk data stays in
arrays that are sent without a copy.

## One Asio

The transport used standalone Asio and the HTTP server Boost's, which Beast needs. Both now use Boost's and share one
listener. A plain `thread_pool` for the HTTP handlers would start 304 threads in every node, so the pool starts empty and
a thread is attached when none is idle.
