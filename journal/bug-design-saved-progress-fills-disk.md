# A long search filled the disks with its outdated saves

Found by a tester, which is a model. On disks of 1.5 times the estimate, the job stalled for good in `reachability`.

**Cause.** Each save stored a value for every state, and storage could delete only all scratch segments of a job at once, at its end.

**Fix.** Each save is a segment group of its own, with a number that is part of its segment IDs. A commit records the numbers that the last checkpoint
of each phase names, and the highest ever committed. Nodes delete the others below that. The numbers only rise, so a node with an old view
deletes less. A node reads the record only while it holds a save that it does not know to be committed.

Spacing the saves geometrically would have needed no format change, but a fault would then repeat half of a search. A cycle of a few groups would
have let a node with an old view delete a new save.

**Cost.** Packs of saves have a new kind of file name. Each save costs each node a read of etcd.

**Not freed.** The checkpoints themselves, the verifier's flags, and what a rejected attempt or an interrupted epoch wrote besides saves.

**Tests.** A first test watched the packs of a real search, and depended on how long that search took. It was replaced by
`CommitterTest.CommitFreesExactlyTheOutdatedSaves` and `FaultResponseTest.SavesOfFallbackCheckpointsStayAndTheirNumbersAreNeverReused`.
