# Output and verification as piece tasks

## Problem

With 2 billion states on 400 machines, output and verification took 31 to 38 s in 97 operations. The mean node was busy for 8 s, and the
slowest node of each operation for 19 s. The verifier also peaked at 190 bytes a state, of which the table of distant members took up to 116.
0eff269 is the last commit with that table and with collective lookups in these phases.

## Distant members

| Option | Assessment |
| --- | --- |
| Read the output row of each distant member one-sidedly | Exact, but all output rows stay in memory, and packing the replies was already the largest cost of redundant inputs. Not built. |
| A 96-bit hash per output state, which members look up | 12 incompressible bytes per request, and the input sweep would need all hashes first, also after a recovery. Not built. |
| A sum of row hashes | Wrong: the errors of two members can cancel in a linear hash. |
| A product of linear factors, with a member count per output state | Chosen: 4 bytes per output state, a proved bound of 2^-86, and totals that any rank can add to. The error no longer names a state. |

## Batches

The first guess was that stealing needs small batches: each took a third of the remaining tasks, about five a sweep. On 12 ranks, the
verification of the second independent generator's `ids` (9 million states) then sent 25 instead of 16 bytes a state, because each batch requests the
hot targets again. At 400 nodes each batch would also cost about 0.2 s for its 399 requests and replies, of a sweep of about a second.

So a rank of normal speed takes all its tasks into one batch, as far as memory allows. The exchange that ends a sweep carries each rank's time, and
a rank below 80% of the median speed takes proportionally less in the next sweep. The first sweep takes two batches. A rank that becomes slow within a
sweep can delay that one sweep, as it always did. Ranks that share memory pay nothing for a batch, and take single tasks.

[sweep-waiting.md](sweep-waiting.md) has the later changes to this policy.

A task carries its own slices of the per-state arrays, so a theft is one request, and no array needs range reads. A victim keeps its last reply to
each thief, because a lost connection repeats the request, and the tasks would otherwise vanish.

Not built:

- **Whole ancestor chains in one reply.** It would save three or four lookups per batch of the last sweep, but each owner would hold the ancestors of all its states,
  which has no good bound.
- **One sweep for all checks.** It saves waits and lookup plans, but the arrays of all checks add up to about 100 bytes a state.

## Results

`bench/slow_node.py` with 20 million `ids` states on 16 local nodes of one core, on an idle machine. Seconds of three alternating runs.

| Build | Nodes | Output | Verification | Whole job |
| --- | --- | --- | --- | --- |
| before | equal | 1.12, 0.94, 1.02 | 3.97, 3.45, 3.03 | 11.95, 11.29, 10.85 |
| | one at half speed | 1.34, 1.70, 1.72 | 3.87, 4.54, 4.78 | 13.72, 15.45, 16.49 |
| after | equal | 1.06, 1.08, 1.20 | 2.47, 2.70, 3.05 | 9.81, 10.34, 11.19 |
| | one at half speed | 1.17, 1.08, 1.17 | 2.94, 2.64, 2.93 | 12.56, 12.04, 13.22 |

By the medians, the slow node costs these two phases 8% instead of 42%. The node was slow from the start, and the rest of the job's 21% is in the index
and the rounds, which cannot move work.

Verification in `minimize`, in the same runs, as medians in milliseconds. One thread gains nothing: hashing a distant member costs as much
as comparing it did, or more.

| Input | One thread, before | After | 16 threads, before | After |
| --- | --- | --- | --- | --- |
| et_dot_star | 129 | 147 | 23 | 19 |
| et_mixed | 179 | 180 | 29 | 25 |
| snort_bounded_repeat | 399 | 375 | 58 | 48 |
| snort_mixed | 107 | 106 | 32 | 29 |
| the second generator's `ids`, 2 million states | 561 | 567 | 127 | 90 |

Peak allocation in bytes a state, from a throw-away driver that counted `malloc`: 9 million states on 4 ranks with a cluster's encodings, a budget of
100 bytes a state and batches of 16. The stored segments are not counted.

| `ids` of | Writing rows | Input sweep | Traces | Signatures |
| --- | --- | --- | --- | --- |
| the first independent generator | 26 | 39 | 34 | 22 |
| the second | 19 | 39 | 47 | 38 |
| `dfamin generate`, with 97% distinct states | 35 | 51 | 74 | 67 |

Two later changes, each by itself:

- Gathering replies one piece at a time took the traces of the last input, without a memory limit and on 8 ranks, from 275 to 174 bytes a state.
- In shared memory, the search for duplicate keys was the peak of `minimize`. Slices that each scanned all keys more than doubled the time of that search and of the
  other sliced steps. Keys are now put into 16 buckets as they are computed.
