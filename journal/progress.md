# Showing progress and the time left

## The problem

An operator could not tell a working job from a hung one. The status changed only at the end of a round, so the index, a jump
and every sweep of the verification showed nothing, and hash rounds printed "1 blocks, 0.19 blocks/s". In a job with an outage,
67 of 105 s were missing from the time per phase.

## Signs of progress

| option | verdict |
| --- | --- |
| The time of the last checkpoint | Kept for the alert, because a crash loop advances without committing. Too coarse to watch: a jump has no checkpoint. |
| A report from every loop of the engine | Pointer jumping, the relaxation and the searches have no known length, and each new loop would need a call. |
| Named steps, and the count of collective operations | Chosen. A finished exchange proves that all ranks work, and costs the engine no code. Loops of known length add one line. |

Only rank 0 reports. A local step, such as sorting edges, therefore shows that rank's fraction.

The load was one concurrent read. It now reads in batches of 128 MiB a rank; the cost of that was not measured.

## Times that add up

The committer used to charge its wall time to the current phase, also while the ranks waited for a dead node, and nobody counted
the time between epochs. Now a phase is charged only up to the last sign of progress. The status adds the rest to the current
phase while the epoch lives, and to `outage` once it is replaced. A pause that causes no recovery stays in its phase.

## The estimate

| option | verdict |
| --- | --- |
| Fixed shares of the phases | Wrong by orders of magnitude: `ids` takes about 40 rounds, and `layered` one per level. |
| The rate of new blocks, from the start | Useless early. On `ids` with 9 million states, rounds 34 and 35 had 1.79 and 1.83 million blocks, and round 42 had all 8.74 million. |
| The same from round 256 | Chosen, and worded as an upper bound. Jobs that run for long are those with many similar rounds. In one run of 100,001 rounds on a busy machine it said 55, 38 and 10 s when 62, 36 and 11 s were left. |
| The previous night's job | `nightly.sh` deletes it, and an equal size says little about the rounds. |
| Equal time for each sweep of the output and the verification | Chosen. In one run of that input on three local nodes it said 9.2, 4.5 and 0.4 s when 6.4, 4.0 and 1.6 s were left. |

So a typical rule set has no estimate for its first two thirds, and the status says why.
