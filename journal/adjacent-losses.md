# Losing an adjacent third, and knowing what was lost

## Problem

Emptying the last 9 of 31 disks destroyed an accepted job and a complete result, and the status stayed
`fully_redundant`. Machines fail by the rack, and racks are adjacent in a hosts file. Release 0.1.0 ignored that in
three places:

- Segments of up to 32 KiB, which include every manifest, had 9 copies while large ones survived 15 losses.
- Stripes were dealt in the order of the hashes of the host names, so they were random sets of nodes.
- The voters were the nodes 0 to 8.

## Small segments

The three new options have 15 parity fragments. Calls, and KiB written, on a stripe of 31:

| data fragments | 1 KiB | 32 KiB | 64 KiB |
| --- | --- | --- | --- |
| release 0.1.0, which tolerates 8 losses up to 32 KiB | 9, 9 | 9, 288 | 31, 124 |
| always 16 | 31, 2 | 31, 62 | 31, 124 |
| 1 up to 32 KiB | 16, 16 | 16, 512 | 31, 124 |
| **one per 8 KiB** | 16, 16 | 19, 152 | 23, 184 |

With a call costing as much as 20 KiB, neither of the others beats the last at any size, and it has no special case.

Measured before and after the change of placement, alternately: 31 nodes on 6 cores of a busy AMD EPYC machine, `ids` with
3 million states on all nodes, and the median of 15 jobs of 50 states. The differences are within the noise.

| | wall seconds | CPU seconds | MB sent per node | tiny job, seconds |
| --- | --- | --- | --- | --- |
| before | 22.9, 22.1, 20.4 | 105, 103, 99 | 29.46, 29.45, 29.44 | 0.26, 0.20, 0.24 |
| after | 22.3, 20.1, 21.7 | 106, 96, 101 | 29.52, 29.47, 29.48 | 0.23, 0.20, 0.20 |

## A random 30% of 400 nodes

Hypergeometric tails of 13 stripes. The quorum is lost in 9.6% of the cases in any case.

| parity | a stripe is unreadable | bytes stored per byte |
| --- | --- | --- |
| 15 | 8.3% | 1.95 |
| 16 | 2.7% | 2.08 |
| **17** | 0.8% | 2.24 |
| 18 | 0.2% | 2.41 |

The two extra fragments (`kExtraParityCount`) apply from 8 stripes on, so the measurement above does not include their 15%
more stored bytes. They also let a write ignore its 6 slowest holders instead of 4. Stripes of 63 would cost no bytes, but
double the calls of a write and the bytes of a degraded read; not built.

After such a loss, stripes have between about 2 and 11 data fragments left, and the holders of the worst would receive
several times the mean. A stripe therefore gets segments in proportion to its data fragments.

On 220 local nodes, which have the extra parity, a result downloaded and a new job completed with equal digests without a
random 66 nodes, and again without the first 74. Each loss included four voters.

## Migration

Stripes are computed from the placement log, so the old function must stay for old versions. One new event switches the
layout. From then on, the replay moves the slots of any stripe that a third of the cluster would make unreadable, and
ordinary repair copies the data. The same rule fixes a case that nobody had reported: a cluster that grows from 31 to 100
nodes had all its earlier data in its first third.

Voters get one of nine intervals of the hosts file each. Positions are node IDs, not ranks among the registered nodes:
during a first start, ranks would show the bootstrap members as adjacent and replace them. Incumbents move only if that restores
the tolerance, so nothing moves back and forth while a third is down.

On 36 nodes that release 0.1.0 had filled, the voters moved within 7 s of the upgrade. Without the first 12 nodes, all
seven results then downloaded.

## Status

Repair sees fragments, not references. It counted a write in flight as unrecoverable, and could not see a segment whose
fragments were all gone. A delay would have hidden only the first error. The coordinator now follows the references of each
job after each fault, and probes them with empty reads: 64 bytes for each data fragment, limited to 4 MiB/s. It reads only
manifests and indexes. A cluster without faults does no audit.

The first message for an unreachable job promised that it would be readable when the nodes return. A screenshot of a
cluster with four emptied disks and one stopped node showed that the audit cannot know that.
