# Wide copies

**Problem.** Above 31 nodes, a minority can hold a whole stripe: 16 of 33 nodes, or 18 of 400 for more than its parity. With its disks, an accepted
job's input or a complete result was lost, also in a cluster that called itself `fully_redundant`.

**No placement of stripes can help.** A segment that survives any minority must be on more than a minority of the members. Any majority must hold all its
bytes, so it takes at least N / (N/2 + 1), or twice its size.

| option | verdict |
| --- | --- |
| Make the only code that wide | A write would wait for 379 of 400 nodes. Reading around one slow node would take 180 calls in place of 14. Not built. |
| Parity across stripes | A minority of 400 breaks 11 of 13 stripes, so it costs over 11 times the data. Not built. |
| ISA-L's 255 fragments, each on several nodes | A minority takes whole groups, so the data fragments are at most half of the groups: about 4.4 times the data on 400 nodes, and 8.9 on 1,000. The groups would need a record. Not built. |
| **One fragment a member, over GF(2^16)** | 2.2 times the data at every size. |

**The code needs no other library.** GF(2^16) is a quadratic extension of ISA-L's field, in which a multiplication is a 2 x 2 matrix over bytes.
Lagrange's formula gives the coefficients in quadratic time, where inverting the matrix of 1,000 nodes would be cubic.

| seconds for 4 MiB, one Xeon core | 32 members | 100 | 400 | 1,000 |
| --- | --- | --- | --- | --- |
| encode, 3 fragments in each pass over the sources | 0.004 | 0.014 | 0.062 | 0.147 |
| **encode, 12 fragments in blocks of 512 bytes** | 0.004 | 0.011 | 0.050 | 0.126 |
| encode, 24 in blocks of 256 | 0.004 | 0.012 | 0.048 | 0.180 |
| decode from random fragments | 0.007 | 0.008 | 0.029 | 0.064 |

**A fragment's index is its node's ID.** So a copy is in no placement log and no job record, and a rebuild, a fork or an upgrade cannot lose track of it.
A new node gets one more value of the same polynomial. Only the number of data fragments depends on the members, and it is kept from 75% of the ideal up to a majority.

**Holders do not repair their own fragments,** unlike in a stripe. A replaced node would read a whole job to get a 180th of it. Instead the coordinator divides the
segments, and each is read once for all nodes that lack it. The same pass restores lost stripes, whose holders may no longer know that a segment exists.

**Cost.** `storage_benchmark 40` on three cores of a busy machine, one run, 67 MB a node:

| | bytes on the wire per byte | processor seconds a node |
| --- | --- | --- |
| write to the stripes | 2.27 | 0.55 |
| wide copy | 3.24 | 0.80 |
| check of a complete copy | 0.00 | 0.01 |

`estimate` grows by 4 to 5% for 2 billion states of `ids` or `product` on 40 and 400 nodes, and by 10 to 15% in a sharded numbering. A complete job takes twice the disk space.
The 13.7 GB of that `ids` are 34 MB a node on 400. By the rates of earlier traces, their copy would take about 4 s from a job that runs for over 60 s. That was not measured.

Thirty jobs of 4,000 states, one after another, on 48 nodes that shared three cores of a busy machine. The new program also had the other changes of this release.
A delay of the input's copy, so that such jobs end before it, gained nothing beyond the noise, and was dropped.

| three alternating runs | median seconds of a job | processor seconds a job, on all nodes |
| --- | --- | --- |
| 0.5.0 | 0.57, 0.46, 0.47 | 0.60, 0.61, 0.58 |
| now | 0.64, 0.52, 0.65 | 0.85, 0.76, 0.83 |
| with a delay of 1 s | 0.50, 0.59, 0.64 | 0.71, 0.82, 0.83 |

## What remains

**The copy follows the acknowledgment.** Until it is complete, a chosen minority still destroys the data, and `fully_redundant` is false. Closing that interval is possible, but not for free: by the
bound above, `submit` and `complete` would each wait for a call to nearly every member, and for 3.2 bytes a byte. A slow twentieth of the nodes would then stall every job, and with a tenth down no copy is complete.
Keeping the input until the result is copied would not suffice, since `complete` is final and a job cannot run again.

A large job waits 60 s, so that one which ends sooner never pays for a copy of its input. A small one is copied at once. Otherwise a cluster with a flow of small jobs would never be `fully_redundant`.

**Checkpoints have no copy.** A job whose checkpoint is on a stripe that is down waits for it, because starting again would take back a `committed_round`.
