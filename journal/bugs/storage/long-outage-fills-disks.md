# One long outage filled the disks, also after the node's return

**Found by** a tester, which is a model.

**How it showed.** Three nodes stored 89 of 161 MiB each. One was down beyond `repair_delay_seconds`. A survivor filled up and `submit` failed.
The returning node then filled up too.

**Cause.** The slot of the suspended node goes to a survivor, which rebuilt its fragments. With `data_count` 1 those are second copies on one
disk, which survive no further loss. The returning node gets the survivor's first slot, not its own former one, and so did the same.

**Fix.** In `PackGroup`, any readable copy of a segment with `data_count` 1 stands for all its fragments: in reads, in probes, and in the check of what
is lacking. The three agree, so no reader, audit or repair needs to know. The audit still counts losses by node. No layout or format changes, and
nothing is deleted. The tester's script now shows 89 MiB on each node after the return, and both jobs complete.

**Not fixed: coded segments,** from four nodes on. There the added fragments do protect against a further loss. These were considered, and not built:

- Leaving a share of the disk free withholds the promised takeover, and so trades durability for space. It does not help after the return,
  when `fully_redundant` needs the moved slots.
- Giving a returning node its former slot changes the stripes, and needs a new layout event.
- Freeing the fragments of a former holder needs proof that the present one has them. A mistake loses data.

**Tests.** `RepairTest.LongOutageAddsNoSecondCopyOfReplicatedSegments` (the old code doubles a node's bytes) and
`PackDamageTest.OneCopyStandsForAllFragmentsOnlyOfAReplicatedSegment`. `RepairTest.LongOutageLeavesFragmentsOfCodedSegmentsOnFormerHolders` expects the remaining failure.

**Cost.** A node with two slots has no second copy against a corrupt block. The loss model never counted one.
