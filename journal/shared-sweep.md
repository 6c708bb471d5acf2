# One sweep over the output rows

## Problem

With 2 billion states on 400 machines, output and verification took 9 + 21 s for our `ids`, and 6 + 11 s for the second independent generator's (*B* below). The budget for both is 15 s.
An exchange costs 80 to 95 ms there, and a verification had about 40. Most only added up one or two numbers. 655b55c is the last commit before these changes.

The counts come from a throw-away driver that ran the engine in one process with a cluster's encodings: our `ids` with 12 million states, 32 hash rounds and a jump, and B with 9 million and 64 hash
rounds. Its processor times are single runs on a loaded machine. **None of these changes was timed by itself on a cluster.**

## Changes

| Change | Before | After |
| --- | --- | --- |
| All sums and the decision to save share one exchange; the traces, the jumps and the signatures share one sweep and one plan of lookups | 39 operations for `ids`, 35 for B | 19 |
| The same, in processor time of those checks on 16 ranks | `ids` 1,593 ns a state; B 385 | 1,393; 361 |
| A rank keeps a copy of the traces and the lineage that it writes | a job of B reads 25.3 bytes a state | 8.7 |
| The lowest depth of an inherited patch comes from the expanded table, not from lists of all edges | B: 7,900 samples of 36,000 | 3,100 |
| Digit sums take two rounds per vector, with run-time dispatch | `ids`: 6,600 samples of 106,000 | 4,800 |

Two more were not measured. The directories of up to 11 datasets are read at once, not one after the other. The ranks of a node run the checks of a batch in opposite orders, so that one computes
while the other fetches traces.

`verification-benchmark` on an idle machine, in milliseconds of three alternating runs. The later build, 6205ea3, also has other changes to lookups and codecs.

| Input | Before | After |
| --- | --- | --- |
| B, 16 threads, `--remote` | 733, 683, 688 | 488, 474, 497 |
| B, one thread | 2,782, 2,926, 2,862 | 2,585, 2,660, 2,770 |
| et_mixed, one thread | 314, 193, 276 | 202, 204, 259 |
| snort_bounded_repeat, one thread | 375, 370, 474 | 378, 377, 381 |

**Wrong guesses:** that one sweep would speed up `minimize`, and shorten the code. The samples have no traces and rarely a jump, so they had one sweep already. Their profile is flat: 14% for the signatures' kernel, and at most 7% for any other function.
The separate sweeps must stay for small memory limits, so the code grew.

## Costs

- The copy holds about 17 bytes a state of B during the rounds. Only a rank with over 400 bytes a state keeps it.
- An interruption repeats the current range of all checks of the sweep, not of one. Each check has its own saved position, so the traces and jumps keep their progress although the keys of the signatures are not stored.
- The arrays of all checks exist at once. They must fit half a batch, which is at most a sixteenth of the memory, and the batch shrinks by as much. For `ids` on 8 ranks with a budget of 490 bytes a state and batches of 70, that
  took the resident size from 3.3 to 3.6 GB, the lookups of a rank from 30 to 38 and the bytes a state from 20 to 22. With a budget of 1,300, lookups and bytes did not change. Leaving the batch its size is probably better, and untested.

## Not built

| Option | Assessment |
| --- | --- |
| A dictionary of the traces in a reply | On 100 ranks, 90% of those of `ids` are distinct, and 99% of B's. The traces of the targets remain the largest transfer: 2.9 requests a state for `ids`. |
| One request per node for a common target | Needs the ranks of a node in step, which excludes the opposite orders. |
| Fewer exchanges in the output phase | Two of its 13 operations could be merged with others. Its time is in compression, a quarter of it zstd, and in writing. |
