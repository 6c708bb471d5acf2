# A counter whose blocks have two members took a round for each pair

Found in release 0.5.0 by a tester, which is a model.

**Symptom.** The counter modulo 400,002 with the symbols "add 1" and "double" took 91,743 rounds, where `--jumps forced` took 2.

**Cause.** The probe of the path hash ignored blocks of under 32 members, and a probe could cancel its jump for ever. Eleven related inputs failed alike,
and five of them with forced jumps too, because their paths spell no fixed word.

**Fix.** Each kind of jump runs without its probe at geometrically growing rounds. A new kind gives each block its own symbol, and comes first if the blocks are
small. The counter takes 1,152 rounds. See [overdue-jumps.md](../../overdue-jumps.md).

**Cost.** An input that no jump helps pays for three jumps from round 4,096 on, and for three more each time that its rounds grow eightfold.

**Tests.** `test_counter_whose_blocks_have_two_members_is_finished_by_a_jump`, `Jumps.FollowTheSymbolThatKeepsASmallBlockApart`,
`Jumps.RunOnLayersWithRandomEdgesOnlyOnceTheyAreOverdue` and `Jumps.RepeatEachKindThatHasFailed`.
