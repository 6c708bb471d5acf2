# The ordered copy of a sorted input filled three times the estimated disk

Found by a tester, which is a model. Similar rows were scattered within groups of 2^18 states. The job stalled for good with full disks.

**Cause.** The uploader's trial has consecutive rows, so it sorts them. The job's sample is spread over all groups, so it keeps the numbering, and runs on an
ordered copy with several times the patches that admission had counted.

**Fix.** A receipt counts, from a sample, the patches that its permuted rows would gain without references. With all nodes up, the disks must also hold a copy
with those patches, its output and its scratch files. The receipt's version 3 is unreleased, and nodes already ignore the receipts of earlier releases.
A part of an earlier release counts as gaining none.

**Rejected.** Renumbering every sorted input would make `numbering_digest` depend on the parts. A patch for every symbol needs no receipt, but has no
relation to the rows of a large alphabet.

**Cost.** The server cannot tell which sorted inputs the job will renumber. For 2 billion states of `ids` in the numbering `sharded`, the estimate rises from
94 to 122 GiB on each of 40 nodes, and from 6.5 to 12.2 GiB on 400. It is unchanged for an input that the uploader does not sort.

**Limits.** The memory estimate does not count the copy. On one node with the least memory, the test's input had one shortage, and completed with a peak of 69% of
the estimated disk. The runs of the copy are not sampled, and are assumed to be three for two patches.

**Tests.** `test_ordered_copy_of_a_sorted_input_fits` and `AdmissionTest.RequiresDiskForTheScratchFilesOfAnOrderedCopy`.
