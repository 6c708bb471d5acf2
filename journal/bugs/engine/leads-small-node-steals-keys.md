# A small node stole verification tasks until it had no memory

Found by a tester, which is a model.

**Symptom.** 16 million states on nodes of 1934 and 310 MiB failed in "checking minimality".

**Cause.** A thief keeps a key for each subblock that it hashes, so the keys were divided by speed and not by memory. A slow node among equal ones had
the same effect on the others.

**Fix.** A rank stops stealing once its stolen keys reach a quarter of its states plus what its spare memory holds. Two more divisions ignored the
shares, and now follow them: the saved keys of a resumed verification, and the keys of a spread block other than the root.

**Tests.** `PieceTasksTest.RankWithoutRoomStealsNothing` and `Skew.SpreadsAnyHugeBlockByTheSharesOfTheRanks`.

**Cost.** Near the least memory, a slow rank gets less help in the last sweep.
