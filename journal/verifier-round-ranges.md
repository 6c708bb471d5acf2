# Fetching only the rounds that the verifier reads

## Problem

On 400 machines verification took 16 s of 95, and sent 30 bytes a state, of which about 27 in its sweep. Each batch made one lookup in the state map and five or six for ancestors, one after
the other, and each waited for the slowest of 380 nodes. The goal was 400 ns a state and half the bytes.

All figures are per input state, for inputs of 9 million states, from a throw-away driver that verifies a stored result. Bytes are exact. Times are processor time on a machine with a load of 110 to 350
on 32 cores. Equal runs differed by 30% and more, so shares of a profile were compared with kernels that had not changed.

## Where the bytes were

The lookups in the state map are almost free: their states are dense runs. The bytes were ancestors and records, and most of those were never read. A state of round 13 needs its targets' blocks of the rounds 11
and 12, but got their whole ancestry with every record. A model fetched single pieces, as a rank among hundreds does, and encoded the messages:

| a request names | `product` | A | B | `ids` |
| --- | ---: | ---: | ---: | ---: |
| the state alone, as before | 8.7 | 13.9 | 9.6 | 35.2 |
| and the first round | 2.4 | 7.6 | 6.7 | 26.4 |
| and the last round | 1.9 | 7.0 | 5.2 | 23.6 |
| the same, but a state is fetched again on each level (**chosen**) | 2.0 | 7.4 | 5.8 | 24.4 |
| a further bit for "no path hash is read" | 2.0 | 7.1 | 5.4 | 23.8 |

[verifier-single-sweep.md](verifier-single-sweep.md) had rejected such limits, because they fetch a state again on each level. That costs 3 to 12%, and removes the merge of the levels.
`ids` keeps most of its bytes: a row has 2.5 distinct remote targets, and their parents are scattered.

With the real verifier on 128 ranks:

| bytes of lookups; of exchanges | `product` | A | B | `ids` |
| --- | --- | --- | --- | --- |
| before | 11.3; 3.1 | 14.5; 2.6 | 17.3; 3.0 | 32.1; 4.5 |
| after | 3.9; 3.0 | 9.4; 2.6 | 7.0; 3.1 | 23.2; 4.5 |

The busiest rank still answers 2 to 5 times the mean there, with 70,000 states a rank: every batch asks for the shallow states.

## Processor time

| Change | Before, ns | After, ns |
| --- | --- | --- |
| Row hashes and the checksum by one term a patch; one walk of an output piece in place of two | `product` 149 | 102 |
| XXH3 with the vector width of the machine, for the digest | `et_mixed_large` 53 | not measured apart |
| Equations in flat loops, with a search of records without branches | `product` 128 | 146 |
| then skipping those without a record, and keeping the last successor of a lane | 146 | 71 to 96 |
| Block hashes: the changed symbols of a window in one loop | `product` 62; `ids` 218 | 57; 202 |
| Prefetching the records of marked nodes | `ids` 229; A 170 | 200; 174 |
| **All, on 4 ranks** (repeats without the first, which touches new pages) | `product` 695 to 715; A 681; B 727; `ids` 1,462 | 570 to 581; 690; 604; 1,414 |

**400 ns was missed, and the gain in time is 0 to 20%.** The profile is flat: no function has over 10%, and an instruction costs about 0.23 ns on this machine.

## Waiting

Both lookups of a batch now run on other threads while the batch before is checked, and the first output pieces are read while the tasks are prepared. No run on real machines has measured that.
On a local cluster of 6 nodes, TLS, zstd and XXH3 together took 5% of the verification of `ids`, and the program's own code 63%. So the output is still read back from storage: a cached copy would save little, and would
no longer show that the stored bytes are readable.

## What failed

- **Flat loops alone.** An equation without branches is a chain of eight dependent reads in 150 instructions, and took 35 ns. Only not evaluating it helped.
- **Prefetches in a lambda.** GCC 12 deletes the calls of a function that only prefetches, unless it has inlined them first. `objdump` shows it.
- **The distances of generator A** take 100 ns each, against 26 on `product`. Neither prefetching nor a window of a third of the size changed that. The cause is not known.

## Not built

| Idea | Why not |
| --- | --- |
| One bulk exchange in place of lookups | Each level is then two barriers, which pay the tail of the slowest machine, and no task can be stolen. |
| A sweep of the output for each round, by delta rows | By counts it is twice as fast for 15 rounds, no faster for 50, and quadratic for deep inputs. It would be a second mechanism. |
| One sum of the linear hash for each point of the multiset hash | It halves 30 ns, but lowers the bound for 2^40 states from 2^-83 to about 2^-70. |
| The multiset hash on vectors | An estimated 20 ns with AVX-512, and half of that without. |
