# A deep `mixed` input took 1,154 rounds, and 203 with 0.4.0

Found in release 0.5.0 by a benchmark against 0.4.0, with 24 million states and depth 50,000.

**Cause.** The forecast of the remaining rounds used the mean rate of new blocks, which the first sweep rounds had inflated. It predicted 22 rounds where 7,700 remained, so the jump waited.

**Fix.** The rate counts from the middle of the sweep rounds on, and slow blocks are compared with the states beyond the block count. The input takes 128 rounds. See [overdue-jumps.md](../../overdue-jumps.md#mixed-after-the-sweep-rounds).

**Cost.** None known. The job is still slower than with 0.4.0, because of its late sweep rounds.

**Test.** `Jumps.ForecastTheRoundsAfterTheSweepsFromTheirLateRate`.
