# Path hashes: lanes, votes and pauses

**Problem.** Closures leave counters at one round a level. Two models resolved them differently: one by a symbol for each block, and one by words, which it
followed symbol by symbol. A symbol for each block enlarges keys, replies, the log and the lineage. A word that skips states has no local check.

**Lanes** replace both. A word is a cycle of one-step equations, so the verifier reads one row, child indexes remain enough as addends, and a word takes the exchanges
of one symbol. Several counters are several lanes. Nothing is stored for a block.

## The schedule

The variants ran in a sequential model, on 12 products with threshold or group counters ("words"), and on 22 other products, unions and samples. The cost is the exchanges,
plus estimates for the sweeps, lanes and keys in exchanges. Runs ended at round 100.

| variant | words: rounds / cost | others: rounds / cost |
| --- | ---: | ---: |
| one lane, no pause | 77.5 / 637 | 15.8 / 184 |
| the same, with votes for closure values | 77.5 / 638 | 15.6 / 183 |
| up to 4 lanes | 77.5 / 645 | 15.6 / 193 |
| up to 8 lanes | 77.5 / 645 | 15.6 / 196 |
| 4 lanes; all renumbered states vote, not only those that left a remainder | 77.5 / 645 | 15.1 / 191 |
| one lane, pauses from round 11 | 23.6 / 219 | 16.7 / 183 |
| 4 lanes, pauses from round 11 | 23.6 / 222 | 16.4 / 190 |
| 4 lanes, pauses from round 8 | 18.7 / 180 | 16.4 / 183 |
| 4 lanes, words also between pauses | 25.8 / 251 | 16.0 / 189 |
| 4 lanes, a period may include rounds with closures | 54.1 / 471 | 16.1 / 194 |

- Further lanes helped one input, which has four counters on disjoint classes: 20 to 13 rounds. They stay because the rounds would otherwise grow with the
  number of counters. A lane now needs an eighth of the votes in place of a 32nd, and the first two hashes have one.
- The flag for a remainder and the closure values gain the votes nothing, so neither crosses the network.
- Pauses from round 8 look best here, but `generate product` needs its hashes of rounds 7, 10 and 13. So a pause waits for two failed hashes.

**Failed.** A union of rule sets and counters takes 29 rounds, because its pause starts while closures still split 8% of the states in three rounds. Skipping the first pause
above 4% gave it 27, but took two products with word counters from 20 and 26 rounds to 32 and 81.

**Wrong guess.** The values that a closure raises for each change should tell whether closures are worth keeping. They do not: that ratio is under 1 in
most rounds of the generators, where closures save hundreds of rounds, and 5 to 9 on a threshold counter, where they save none.

**Not built.** A walk along a distinguishing word would find the word without a pause. It needs the round in which two blocks were separated, and two
exchanges a symbol, which is no less than plain rounds take.
