# The last check of the promises of 0.4.0

A tester, which is a model and wrote none of the code, listed the promises, recorded clients under faults, and checked the record. **It found no violation.**
Nine runs used 6c83679, and two used f491553, which differs only in the client's upload of an empty directory. The clusters had 3, 4, 5 or 12 nodes on one machine.

| recorded | all runs | f491553 |
| --- | ---: | ---: |
| faults | 328 | 48 |
| client commands | 13,034 | 2,714 |
| complete jobs | 1,389 | 320 |
| downloads, all equal to the bytes of Hopcroft's algorithm | 1,514 | 387 |
| failed or killed uploads | 714 | 136 |
| commands with another input under a used name, all refused | 715 | 127 |
| jobs during a tolerated fault, all complete within 35 s | 126 | 21 |

The faults were kills, pauses, cuts, power losses, hung, slow, full, old and empty disks, long outages, additions and removals, and damaged etcd databases.
The checker reported each of 12 defects that were planted in a record.

**Observed.** A `submit` that exits with 2 for a dead upload can still run the job; its `download` is refused, which a test now checks. In 2 of 10 cases, a damaged member was not
replaced within 100 s. The damage may have hit only superseded keys, which is unconfirmed. No answer was wrong.

**Not checked.** Inputs above 1.5 million states, hung reads, timing and memory promises, file formats, security, upgrades, monitoring, most operator procedures, and the README's known issues.
