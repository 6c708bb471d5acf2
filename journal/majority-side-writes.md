# Only the majority's side completes a write

**Problem.** Above 31 nodes, a write waited for one data fragment and a third of a stripe. A cut-off minority has about half of each stripe, so
it encoded its writes again among itself, acknowledged uploads and completed jobs.

One stripe cannot tell the two sides apart. With 199 of 400 nodes down, the majority also has only 15 or 16 of its 31 holders, and must go on.

| option | verdict |
| --- | --- |
| A quorum that survives any adjacent minority | It is 30 of 31, and 16 of 16, so a write would wait for its slowest holder. With 199 down, no write could reach it. |
| A rebuild probes the segments of unpublished records | It leaves the uploads, and every later writer would need a check of its own. |
| Leave out only nodes that the published placement log has suspended | It needs no message. But the majority could not write for the 20 s until the suspension, nor beside full disks, whose nodes are never suspended. |
| Each write waits for a publication | Up to a second, or 200 ms on demand with 400 nodes. |
| **A minimum of holders, waived for an outage that a majority confirms** | Chosen. No message while all is well. |

None of the first four was built.

**Decision.** A write needs one holder more than its stripe has parity: 18 of 31. A minority with that many holders is one whose loss destroys
the stripe anyway. A writer that can use fewer in *any* stripe writes to none, since every minority has at most half of some stripe. It calls
the nodes that it can use. If more than half of the members answer, the unusable ones count as holders for 10 s, while they stay unusable.

- Only usable nodes count as answers. Otherwise a minority whose partition has just healed would confirm its own outdated view, and still write among itself.
- The confirmation names the nodes. A plain lease on the majority would cover a partition that begins during the lease.
- The first version asked for more than a minority, which [an exact half](bugs/storage/cut-off-half-completes-job-and-loses-it.md) is. It also kept a confirmation after the side had shrunk.
- A write that has used up its encodings resends one plan. That kept the quorum from before the confirmation, and so failed in 4 of 15 runs of a test. Its quorum now follows.

**Cost.** On 400 nodes:

| write | fragments and quorum in 0.5.0 | now |
| --- | --- | --- |
| large, 14 data fragments | 31, 25 | 31, 25 |
| 32 KiB, 4 data fragments | 21, 15 | 22, 18 |
| up to 8 KiB | 18, 12 | 22, 18 |

So no write waits for its slowest four holders. While a stripe has at most 18 usable holders, each writing node calls the usable nodes once in 5 s.
A cluster of over 31 members of which at most half have ever started now stores nothing.

Three alternating runs on 48 nodes that shared five cores of a busy machine. The new program also had other fixes of this release.

| seconds | 0.5.0 | now |
| --- | --- | --- |
| upload of 1.5 million random states | 1.27, 1.33, 1.08 | 1.24, 1.03, 1.27 |
| their job on all nodes | 10.3, 11.2, 10.4 | 10.8, 9.7, 11.2 |
| `submit --wait` of 4,000 states | 0.38, 0.39, 0.38 | 0.49, 0.39, 0.47 |

The tiny job was a fifth to a quarter slower in two runs; the cause was not isolated. Nothing was measured on 400 machines.

**What remains.** A write that reaches its quorum in the instant before a partition can have its last fragments dropped. It then survives an
adjacent third, as promised, but not the loss of that minority. A job's later writes fail, so nothing commits it, unless it was the last write of a commit.
An upload's receipt travels with the client to the other side, so a cluster of over 31 nodes probes the segments when a part is finished.
