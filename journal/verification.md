# Verification

`verifier-structure.md` and `verification-cost.md` continue this entry. A *part* of a split is now called a subblock.

## Problem

Verification is on every job's critical path. At 5 million states a node and 41 MB/s, one byte per state costs 0.12 s,
so bytes come before processor time. It must also survive skew, resume after an interruption, and turn any bad
certificate into the same error on every rank.

All figures come from a throw-away driver that ran `verify_quotient` on the engine's results in one process, with
counters around the communicator and the store. Byte counts are exact. Times are processor time on a shared 32-thread
AMD EPYC at a load average of 70 to 120, so they are inflated and good only for comparisons within one table.

## Decisions

**Equal signatures: one global sum.** Each child adds a keyed hash of (parent, round, signature), and each parent
subtracts its own hash once per child. A parent needs only its child count per round, which costs under 2 bytes a state;
sending each child's hash would add 8. The price is that the error message names no state. The sum has 128 bits, because
modulo 2^64 a count of 2^31 children would leave 33 effective bits.

**Distinct signatures: 64 bits first.** A collision can only reject, so ranks exchange the lower halves of their 128-bit
keys, and whole keys only if two halves are equal. All keys are spread by hash. Sending small splits to their parents
instead would save the parents' keys (up to 0.9 a state), but needs a second path for giant splits. It was not built.

**Members in other chunks: send the row to the owner.** That takes one exchange, and fetching takes two. Packed rows have
no random access, so the owner keeps dense rows, but only those of output states with such members: at most 2 bytes per
input transition.

**Reachability travels with the state map requests**, as one bit or one depth per request, and needs no exchange of its own.

**Failures: a communicator wrapper.** A check of an error flag after each step would not cover a decoder that throws
between two exchanges of shared code. The wrapper gives every collective the same first exchange, which a failed rank can
join from its exception handler.

**Progress.** Saving the signature sweep means storing 16 bytes per part, about 60 bytes a state on `ids` after erasure
coding. The sweep itself sends 16 to 25. So keys are saved only where there are 16 patches per key.

## Bytes per input state

16 ranks, one batch, compressed pieces.

| Input | Read, no cache | Read | Sent | of which ancestors | keys | member rows | Exchanges |
| --- | --- | --- | --- | --- | --- | --- | --- |
| et_open_contents | 44.6 | 31.1 | 23.8 | 8.7 | 8.8 | 1.2 | 52 |
| snort_dot_star | 31.4 | 23.0 | 36.7 | 15.9 | 5.5 | 4.2 | 55 |
| snort_bounded_repeat | 2.9 | 2.7 | 15.0 | 5.6 | 7.7 | 0 | 43 |
| `ids`, 4M states | 57.4 | 39.8 | 35.5 | 16.1 | 11.2 | 1.6 | 61 |
| `ids`, 4M states, reduction 3 | 30.0 | 24.3 | 21.4 | 3.4 | 3.8 | 11.7 | 55 |

The guess that ancestor lists would dominate was wrong: reading the rows does. Keeping up to 32 bytes a state of
compressed output between the sweeps was the largest saving.

Batch size matters on the wire. With 1 MiB batches, `ids` sent 75.2 bytes a state in 610 exchanges. At the intended load,
30M states on 12 ranks, it read 41.1 and sent 45.2 in 82 exchanges, and the busiest rank sent 1.05 times the mean. With
4M states on 200 ranks, the busiest sent 7.4 times the mean (11 MB): a hot *chunk* costs its owner one reply per rank and
batch. In memory, batches of 2, 8 and 32 MiB took the same time within the noise.

## Processor time

The first version walked up from every target for every part, with a 128-bit linear hash. That took 28% to 56% of the
time. The plan was to correct a row's final hash for the few targets that are born late, but they are not few:

| Input | Parts per row | Targets born in round r - 1 or later | Distinct ones | Longest walk in a row, mean |
| --- | --- | --- | --- | --- |
| et_open_contents | 1.33 | 20.4 of 64 | 20.4 | 1.8 |
| snort_dot_star | 1.86 | 33.3 of 55 | 7.2 | 1.8 |
| zeek_long_offset | 1.41 | 50.0 of 64 | 1.5 | 0.9 |
| `ids` | 1.88 | 19.2 of 64 | 17.6 | 1.1 |

The walks are short, though. So three levels of ancestors are kept per symbol, updated in preorder of the row references,
selected with vector blends and hashed with NH. Two thirds of the update time were then cache misses on parents, and
ancestors are now prefetched level by level. Request deduplication and ancestor lists lost their unpredictable branches.
Prefetching the requested states and the kept rows took `random` with reduction 4 from 3,176 to 2,156 ns. The noise was
too high to separate the gains of the other steps.

Nanoseconds per input state, sorted results of three alternating runs, each the better of two:

| Input | Ranks | First version | Now |
| --- | --- | --- | --- |
| et_open_contents | 1 | 754, 962, 1,074 | 452, 561, 567 |
| l7_protocols | 1 | 294, 309, 371 | 224, 226, 268 |
| snort_bounded_repeat | 1 | 230, 340, 382 | 241, 264, 328 |
| snort_dot_star | 1 | 417, 584, 596 | 292, 333, 508 |
| zeek_long_offset, one jump | 1 | 398, 592, 602 | 316, 330, 498 |
| `ids`, 4M states | 1 | 836, 974, 1,061 | 500, 673, 759 |
| `ids`, 4M states | 4 | 1,281, 1,451, 1,473 | 866, 960, 990 |
| `random`, 1M states | 1 | 3,273, 4,034, 4,299 | 2,134, 2,188, 2,457 |
| `random`, 1M states | 4 | 5,174, 5,348, 7,280 | 3,650, 3,915, 4,425 |

The goal of 100 to 150 ns a state on the samples was not shown. Under a similar load, a sequential Hopcroft minimizer
took 2,640 ns a state on et_open_contents and 1,440 on snort_bounded_repeat.

## At two billion states

On 400 machines (800 ranks, 2.5M states each), verification of `ids` took 73 s, with 15 s of processor time a rank and
900 MB sent a node. The goal was 35 s. The slowest machine paces each step. A trace of every exchange showed:

| Step | Seconds | Cause |
| --- | --- | --- |
| Input sweep, with its setup | 17 | Sorting requests, and about 3 s of waiting for storage. |
| Copying ancestors | 10 | 14 levels of three exchanges. About 3 s went to reallocating the node array at every level. |
| Child counts | 3 | Two sorts. |
| Output sweep | 41 | Replies of 133, 126 and 60 MB a rank, 1.7 times that on the busiest; 3.6 s of processor time to build them and 4.6 s to use them. |
| Distinct keys | 2 | |

So the conclusion above, that ancestor lists do not dominate, held only for small inputs on few ranks. At full size a
state has about 4 distinct remote targets, each with 6 to 8 ancestors.

The changes, cumulatively, on `ids` with 24M states and 64 ranks in one process, with the cluster's encodings. Times are
the sorted results of three alternating runs, each the better of two. Memory is the most that was allocated at an exchange.

| Change | Sent, bytes a state | Memory, bytes a state | Exchanges | Processor time, ns a state |
| --- | --- | --- | --- | --- |
| Whole ancestor lists | 66.0 | 286 | 87 | 2,326, 2,370, 2,371 |
| A birth limit in each request; breadth-first replies, coded one peer at a time | 37.5 | 237 | 87 | 2,041, 2,087, 2,195 |
| Requests deduplicated by a bitmap; levels joined once, with two exchanges each; reads on another thread | 37.5 | 197 | 77 | 2,066, 2,105, 2,280 |
| Child counts grouped by a counting sort | 37.5 | 208 | 77 | 1,961, 2,065, 2,206 |

On 128 ranks the limits cut ancestor requests and replies from 57.9 to 16.9 bytes a state. The last two rows are within
the noise in total time. In single runs on 10 and 12 ranks, the steps that plan requests fell from 603 to 401 ns a state,
and those that count children from 209 to 171. One process cannot show the gain of overlapped reads or of fewer exchanges.

**The limit is a bound.** A patch gets the earliest round of its row and of all rows that refer to that row, even those
that overwrite the patch. Exact limits need the rows unpacked once more, and cut the replies only from 13.0 to 11.3 bytes a
state. An upper limit, and requests for single rounds, were not tried.

**Costs.** Where lineages are shallow a limit saves nothing: `sink` with 1M states on 8 ranks sends 82.8 bytes a state
instead of 71.3, and `random` 228.6 instead of 234.8. Both take one more exchange per batch, because the test of whether
keys are worth saving now precedes the timer's; on `ids` that order saves two whenever a save is due. One thread is
unaffected:

| Input, ns a state | Before | After |
| --- | --- | --- |
| et_open_contents | 378, 412, 444 | 353, 371, 614 |
| l7_protocols | 185, 244, 260 | 173, 229, 250 |
| snort_bounded_repeat | 261, 309, 333 | 256, 296, 313 |
| snort_dot_star | 296, 330, 371 | 281, 306, 367 |
| zeek_long_offset | 308, 441, 462 | 349, 432, 438 |

With these changes and runs of chunks, verification on 400 machines took 29.6 s and sent 281 MB a node (one run).

## Shared arrays and packed rows

Verification took 20% to 50% of `dfamin minimize`. Four commits followed. Their first measurements were lost, so each was
measured later against its parent, on a loaded Zen 4 with AVX-512. Alternating runs differed by up to a factor of two there.
So in this and all later tables both versions ran *at the same time on the same cores*, where they met the same load, and
the figures of a cell are three such runs. These are the ratios of processor time, after to before:

| Input, 4M states if generated | Ranks | 0aeac74 | eafb72d | 53cb178 | fb113ba |
| --- | --- | --- | --- | --- | --- |
| et_open_contents | 1 | 0.88, 0.90, 0.89 | 0.90, 0.88, 0.87 | | |
| snort_bounded_repeat | 1 | 0.60, 0.58, 0.60 | 0.95, 0.96, 0.88 | | |
| snort_dot_star | 1 | 0.95, 0.92, 0.91 | 0.93, 0.92, 0.95 | | |
| `counter` | 1 | 0.65, 0.64, 0.66 | 0.97, 1.00, 0.97 | | |
| `random` | 1 | 0.79, 0.78, 0.77 | 0.98, 1.08, 0.93 | | |
| `ids` | 1 | 0.89, 0.89, 0.90 | 0.87, 0.85, 0.92 | 1.02, 1.01, 1.01 | 0.99, 1.07, 1.00 |
| `ids`, with messages | 2 | 1.11, 0.97, 0.95 | 0.92, 0.92, 0.91 | 1.33, 0.88, 1.06 | 1.05, 1.02, 0.92 |

- **0aeac74** shares arrays among threads and compares rows in packed form. It replaced NH by a linear hash, which can add
  all symbols of one target at once.
- **eafb72d** expands rows in windows, and adds the compact copies of the state map and of the lineage.
- **53cb178** returns a digest per piece. It was not meant to be faster.
- **fb113ba** counts children with a radix sort. It was chosen on a processor with AVX2 only, and shows no gain on this one.

`single-machine.md` has the effect of these commits on the whole command, also on 16 threads.

## Planning requests

A trace of `ids` with 80M states on 16 machines showed that planning requests took 1.3 s of a rank's 5.0 s of processor
time, more than hashing. The planner located the owner of every patch, sorted the patches by owner and deduplicated each
owner's list. It now deduplicates first, with two bitmaps over the states, and locates only runs of distinct states.

The first two rows plan 5.5M patches of one rank of a job with 2 billion states.

| Case | Sort by owner | Bitmaps | Bitmaps with prefetching |
| --- | --- | --- | --- |
| Planning alone, `ids`, ns a patch | 15.9, 22.2, 23.1 | 13.7, 16.7, 16.5 | 15.6, 19.2, 19.0 |
| Planning alone, `random`, ns a patch | 40, 58, 57 | 89, 102, 96 | 72, 82, 80 |
| Verification, `ids`, 24M states, 6 ranks, ns a state | 1,981, 1,914, 2,033 | 1,718, 1,768, 1,856 | |
| Verification, `random`, 4M states, 4 ranks, ns a state | 13,024, 12,391, 12,003 | 12,555, 11,678, 11,532 | |

So planning for huge random automata became slower, by about 45 ns a patch. We accepted that, because such a patch also
sends about 5 bytes, which take a rank over 200 ns. A cache of recent targets was not built: 5.0 of the 5.4 patch targets
of an `ids` state are distinct within its chunk.

## Ancestors on demand

Each rank used to copy all ancestors of its own states, so that one reply could carry a target's whole chain. A trace on
400 machines showed that the copy took 5.7 s of the 31 s, and 35 MB a rank: more than all the replies that it served.
Now a batch asks for one level after the other, and only for the parents that its limits need. A state that was born in
the round after its limit needs no request for its parent. That is the usual case, because a split follows from a split
of the round before.

| Input | Ranks | Sent, bytes a state: copy, on demand | Exchanges: copy, on demand |
| --- | --- | --- | --- |
| `ids`, 24M states | 10 | 25.4, 22.2 | 78, 114 |
| `ids`, 24M states | 64 | 41.3, 36.5 | 78, 114 |
| `sink`, 4M states | 4 | 54.1, 51.7 | 235, 296 |
| `random`, 4M states | 4 | 196.9, 186.5 | 435, 556 |

The added exchanges are almost empty. On 6 ranks, where the copy was small, `ids` takes the same processor time: 1,874, 1,732
and 1,606 ns a state before, and 1,877, 1,688 and 1,650 after. The gain on 400 machines is a prediction from the trace: the change was
not timed there by itself. The parent of 47dd964 has the copy.

The same trace showed all ranks waiting 1.9 s for the first read of the input. That read now starts before the setup of the
sweep, which took 0.4 s.

## Prefetching origin codes

On `random`, hashing took 55% of the time, and 72% of that was one load: the target's two-byte code. Every code had been
prefetched, but in bursts of 256, which is why eafb72d gained nothing there. Now each load prefetches one code, 48 patches
ahead, and hashing takes 29%.

| One rank, ns a state | Bursts | One prefetch per load |
| --- | --- | --- |
| `random` | 2,949, 3,152, 2,476 | 1,937, 2,067, 1,891 |
| `layered` | 2,766, 2,845, 2,380 | 1,846, 1,658, 1,575 |
| `sink` | 2,112, 2,083, 1,725 | 1,866, 1,875, 1,564 |
| `ids`, which has no codes | 880, 776, 767 | 897, 765, 784 |

What failed:

- **Real loads in place of the bursts** gained 17% to 25% on `random`, and lost 10% on `ids` and `sink`.
- **One prefetch per load for full nodes**, three levels deep, lost 6% on `ids` and did not clearly help the samples.
- **Removing the compact copies**, to simplify the code, in two runs each. Without the lineage's, `sink` took 19% longer,
  `random` 29% to 36% and `layered` 40% to 44%. Without the state map's, `layered` took 25% longer and `random` 4% to 6%, but
  `sink` 7% to 11% less. Both stay.

The first two comparisons ran at the same time, but not on the same cores.

**State map lookups prefetch into the second-level cache.** The ratios of processor time are 0.88, 0.80, 0.84 on `random`,
0.93, 0.95, 0.91 on `layered`, 0.94, 0.99, 0.93 on `sink`, 0.97, 0.83, 0.98 on `counter` and 1.01, 1.01, 1.00 on `ids`. The same
hint for ancestors gained nothing.

On one rank, all these changes together leave `ids` and the samples within the noise: 0.93 to 1.11 of the earlier time. An attempt
to confirm the gains by alternating wall times failed. One binary varied twofold, three of six runs timed out, and the only complete
run of the new code was slower than the old on `random` (7.9 s against 4.3 and 5.1) and `sink`, and faster on `layered`. They were
not measured on a quiet machine.

## Review of the shortcuts

A model read the code after those commits against the proof, and compared it with a naive checker on mutated proofs. Neither found a
wrong verdict on any proof. The reading found two weaknesses:

- **The error bound had come to depend on the size.** The parent and round of a split were added to a word of the linear hash, so
  a wrong child of one split could cancel the deficit of another. They are now a word of their own. The table of prefetches
  includes that change.
- **An empty sweep passed.** With a wrong saved position, no signature was compared, and both tests hold for an empty set. Only a
  fault in the saved progress could cause that. The signatures are now counted.

The campaign ran 110 seeds with 187,000 cases, of which 153,824 were rejected; the other faults left the proof valid. Three more
seeds ran 690 cases with up to 600,000 states. A fourth was stopped after 500 s, while the naive minimizer was still building
its proof. The verifier's and the engine's tests also passed under the address and thread sanitizers.

The only disagreement was an error of the naive checker: it let the parameters of a jump of round 1 distinguish states in round
0, which is unsound.
