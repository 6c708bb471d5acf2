# Six fault schedules timed out in CI

**How it showed.** One CI run took 60 minutes, where an earlier one had taken 29. `frequent2`, `hash1`, `batch2`, `checkpoint3`, `relay5` and `zone1` missed their limits for progress
or completion. No safety rule failed. All six ran in the first half of the Python tests, which starts beside three sanitizer builds, their tests and the linters.
The other 1,208 tests passed. The run kept no node logs and no load figures.

**Is it a hang?** We starved the same program, to look for a feedback loop such as recoveries that cause each other. Each schedule ran once.

| schedule | processor | result |
| --- | --- | --- |
| `hash1` | 4 cores | passed in 89 s |
| `hash1` | one core beside six busy loops | passed in 527 s |
| `checkpoint3` | one core beside three busy loops | passed in 750 s |
| `frequent2`, `zone1`, `relay5` | one core each | passed in 220, 201 and 365 s |

A first attempt at `hash1`, `checkpoint3` and `zone1` is void, because we replaced the program while they ran.
So the failure was not reproduced, and **overload is likely, but not shown**. Busy loops do not imitate a host that withholds its processors or memory from a virtual machine.

**Change.** No limit, seed or workload of a schedule has changed. CI runs the Python tests after all other steps, and the schedules with large jobs alternate with those that mainly wait.

**Cost.** CI takes longer, because its processors idle while those tests wait.
