# A verifier that can be audited

## Problem

The verifier is the reason to trust a result, but its 4,129 lines mixed each property with the code that makes it fast. Fifteen
files asked whether the ranks share memory. It had its own request planner beside `LookupPlan`, and a jump's sweep had no coverage
total, so a wrong saved position could skip its equations.

## Decision

`src/verify/checks` has one file per property, of 20 to 120 lines, and `src/verify/kernels` the fast code. `DistributedArray` hides
shared against remote access. Three kernels still ask, because their algorithms differ: the size of a batch, the fetching of
ancestors by level, and the rows of members in other chunks. The restructuring took `src/verify` from 4,129 to about 3,250 lines, and
added 260 to `src/shard`. The check of traces and the work in `verification-cost.md` came later.

| Option | Result |
| --- | --- |
| One `LookupPlan`: the exact one, with bitmaps | Kept. Its requests ascend, so the output phase of `ids` sends 6.4 instead of 12.5 bytes a state, and that of `sink` 33.5 instead of 51.4. Its bitmap is now recursive, so that a short list does not clear one of all states. |
| Delete the one-byte state map and the two-byte lineage | Deleted, about 240 lines. They were used only with 16 or more patches a row, and the table shows no loss on rule sets. |
| Delete the comparison of packed rows | Not tried. It would remove 180 lines and one induction from the proof, but expand every input row once more. |
| Compare members by a keyed hash, like the signatures | Rejected. It would remove the member table and a third of the bytes of `sink`, but a collision could then hide a wrong merge. |
| The output's digest in the saved progress | Deleted. A resumed run read the output again anyway, for the digests of its pieces. |

`verification-benchmark` on an idle machine of 32 cores, in milliseconds: the median and range of three alternating runs of 6998dbd and
efe9c86. The generated inputs have a million states.

| Input | One thread, before | After | 16 threads, before | After |
| --- | --- | --- | --- | --- |
| et_open_contents | 87 (86-144) | 87 (87-136) | 23 (22-23) | 23 (22-24) |
| et_mixed | 190 (189-218) | 216 (178-286) | 33 (33-34) | 34 (32-35) |
| et_dot_star | 170 (148-184) | 137 (125-143) | 26 (25-28) | 26 (25-26) |
| snort_dot_star | 202 (198-213) | 198 (194-206) | 34 (34-34) | 35 (35-36) |
| snort_bounded_repeat | 380 (371-487) | 410 (389-417) | 66 (66-69) | 70 (68-71) |
| l7_protocols | 63 (62-65) | 63 (63-64) | 18 (18-20) | 18 (18-18) |
| `ids` of an independent generator | 234 (230-239) | 227 (221-353) | 41 (41-43) | 44 (43-45) |
| its `sink` | 595 (585-597) | 498 (438-536) | 111 (108-125) | 100 (85-108) |
| its `random` | 620 (605-667) | 553 (502-890) | 119 (119-122) | 118 (96-119) |

We expected `random` to lose 30% without the compact copies, as `verification.md` records. It lost 18% to 27% on a loaded machine, and
nothing on the idle one. Larger random automata were not measured.
