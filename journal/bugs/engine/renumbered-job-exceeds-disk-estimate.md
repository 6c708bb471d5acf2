# A renumbered job filled disks of the estimated size

Found by a tester, which is a model. On three nodes with 105% of the estimate, the job stalled for good in `restoring rows`.

**Cause.** The estimate counted a renumbering only if the uploader had sorted rows, and then as 64 bytes a state. The job decides by a weaker rule, and
stores two more copies of the rows. The estimate also assumed that the result compresses as well as the input.

**Fix.** A renumbering counts as two copies of the rows. With all nodes up, the disks must also hold the worst case: a renumbering of any input from 2^22
states, and uncompressed targets.

**Rejected.** The worst case together with the largest outage raised the disk for 2 billion random rows on 400 nodes from 23.5 to 39.6 GiB each, although
such rows are never renumbered. A job that meets both can stall until the nodes return.

**Cost.** For 2 billion states of `ids`, the estimate rises from 670 to 974 GiB on one node, and is unchanged on 40 and 400. In the numbering `sharded`,
it rises from 5.4 to 6.5 GiB on 400.

**Tests.** `AdmissionTest.RequiresDiskForTheInternalInputAndOutputOfAnyLargeInput` and `AdmissionTest.RequiresDiskForAResultWhoseTargetsDoNotCompress`.
