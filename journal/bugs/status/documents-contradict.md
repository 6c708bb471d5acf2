# The documents contradicted each other

Found by a model that listed the promises. Each case had one page state a rule, and another its exception.

| subject | now |
| --- | --- |
| error bounds | Wrong merges have the proved bound. Minimality keeps 2^-61; a miss there gives a larger automaton of the same language. |
| tolerated minorities, and the limits of "never lost" | The README says that the cluster has up to 10 nodes, and links the limits. |
| causes of a second attempt, and its `numbering_digest` | guarantees.md names collisions, and the digest's limits. |
| a job that "does not exist"; the redundancy alert | The code and the rule now keep the stronger promise. |
| exit codes of `verify`; repeating `cluster add`; restarts by the package; retries beside a running job | The exception stands beside the rule. |
| `healthy`, `slow_nodes`; 130 and 110 bytes a state | Each says what it measures. |
| empty standard input and empty AT&T files; `run/` | Unchanged: these are different cases, and `run/` holds no job data. |

No test checks prose.

**Cost.** None known.
