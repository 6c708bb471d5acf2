# The growth of the placement log

**Problem.** Each outage of over 20 s added 40 bytes, and the log is one etcd value of at most 2 MiB. A node that fails once a minute filled it in five weeks,
and weekly reboots of 1,000 nodes in a year. Then no node could join, return or leave.

| option | verdict |
| --- | --- |
| Drop old versions | Segments name their version for as long as a result is kept. The stored records also recognize a fork by a chain of hashes over all events, which a shorter log would break. |
| Store the stripes in place of the events | 3 KB for each version that has data, on 400 nodes. It has the same problem with forks. |
| A denser encoding | It postpones the limit, and each start still replays every version. |
| Record only outages that move a slot | After any growth, every outage moves one in the earlier versions. |
| **Damp the outages of a node that keeps failing** | Chosen. No format changes. |

None of the first four was built.

**Decision.** The time that an outage must last is doubled `min(the node's joins - 8, (events - 8,192) / 1,024)` times, at most 24 times. The first term spares a
machine that fails rarely, such as one that is replaced. The second spares all clusters with a short history. A retirement is damped too, since an even cluster retires its
first dead node. A pending removal is not.

| simulated history | log |
| --- | --- |
| one of 6 nodes is down for a minute, 60,000 times | under 256 KiB; an outage of 10 minutes is still recorded |
| each of 1,000 nodes is down for 12 hours, every day for a year | under 1 MiB; one of 48 hours is still recorded |

**Cost.** The slots of a damped node move later, and the delay never shrinks again. Writes avoid a node that is down either way, and `fully_redundant` is false.

**What remains.** Each replacement of a machine still adds 40 bytes or more, so the log holds at most 50,000 of them.
