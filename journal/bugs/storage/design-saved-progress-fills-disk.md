# A long search filled the disks with its outdated saves

Found by a tester, which is a model. On disks of 1.5 times the estimate, the job stalled for good in `reachability`.

**Cause.** Each save stored a value for every state, and storage could delete only all scratch segments of a job at once, at its end.

**Fix.** Each save is a segment group of its own, with a number that is part of its segment IDs. A commit records the numbers that the last checkpoint
of each phase names, and the highest ever committed. Nodes delete the others below that. The numbers only rise, so a node with an old view
deletes less. A node reads the record only while it holds a save that it does not know to be committed.

Spacing the saves geometrically would have needed no format change, but a fault would then repeat half of a search. A cycle of a few groups would
have let a node with an old view delete a new save.

**Cost.** Packs of saves have a new kind of file name. Each save costs each node a read of etcd.

**Replaced.** That fix freed neither the saves of a renumbered input, which a wrapper stored as scratch segments, nor anything but saves. On 400 nodes,
each node read the record only every 41 s. The [general collection](minority-outage-fills-disks.md) took its place, and kept the numbers.

**Tests.** `test_long_search_frees_its_saves_and_checkpoints_and_resumes`, and `CommitterTest.CommitFreesExactlyTheOutdatedSavesAndARejectionFreesAll`.
