# A corpus as a guard against fitting

## The problem

The jump schedule of 0.2.0 was tuned on `ids` and on the first independent generator. On the second one, 300 million states took 2.4
times as long as with 0.1.0. Our benchmarks could not show that: they ran the inputs that we had tuned on.

`bench/compare.py` therefore runs several generators, real rule sets, their products and several numberings, compares with the
*fastest* baseline, and prints the worst ratio first. A hash of the name puts each automaton, in all its numberings, into the half for
tuning or the half for confirming.

The target for 0.3.0 was at most 1.2 times the best of 0.1.0, 0.2.0 and `--jumps off` on every rule set, and a stated bound on other inputs.

## Method

The candidate is `ee823c7`. One series compared it with 0.2.0 and with its own `--jumps off`, and a second with 0.1.0 and again with
`--jumps off`. The seeds were new: 60317 plus the state count divided by 100,000. A and B are the first and second independent generator.

| inputs | one thread | 4 local nodes of 2 threads |
| --- | --- | --- |
| rule sets of `ids`, A and B | 0.3 and 1.5 million states: native, depth-first, sharded. 8.8 million: native, sharded. | 1 million: native, sharded. 8.8 million: native. |
| compiled rule sets | all 16: native, depth-first, sharded | 5: native, sharded |
| products of up to 1 million states | 8: native, sharded | 1: native, sharded |
| other families, 0.4 million states | 13: native, sharded | 6: native |

To fit into half an hour, a virtual machine of 32 AMD EPYC cores ran 14 to 16 one-thread comparisons at once, or 3 to 6 clusters.
All digests were equal.

## Results

**The target is met in the mean, but not shown for every input.** At these sizes 0.3.0 is no faster than the best baseline.

| rule sets | series | inputs | geometric mean | above 1.2 | worst |
| --- | --- | ---: | ---: | ---: | ---: |
| one thread | 0.2.0 | 87 | 1.03 | 11 | 1.47 |
| | 0.1.0 | 88 | 1.03 | 8 | 1.43 |
| 4 local nodes | 0.2.0 | 21 | 1.03 | 2 | 1.33 |
| | 0.1.0 | 21 | 1.08 | 7 | 1.69 |

The worst cases, as the median and range in seconds:

| input | mode | ratio | candidate | baseline | which | rounds |
| --- | --- | ---: | --- | --- | --- | ---: |
| ET Open bounded repeats | cluster | 1.69 | 1.03 (0.67-1.08) | 0.61 (0.56-1.22) | 0.1.0 | 508 / 508 |
| rules B, 1 million | cluster | 1.29 | 1.46 (1.19-1.72) | 1.14 (0.84-1.40) | 0.1.0 | 308 / 308 |
| rules A, 1.5 million | one thread | 1.47 | 3.97 (2.73-4.12) | 2.70 (2.60-3.65) | `--jumps off` | 95 / 95 |
| Zeek long offset | one thread | 1.36 | 0.114 (0.085-0.122) | 0.084 (0.073-0.104) | 0.1.0 | 739 / 626 |
| ET Open mixed, 2.2 million, depth-first | one thread | 1.27 | 5.17 (4.25-6.49) | 4.06 (4.03-4.18) | 0.1.0 | 128 / 128 |
| sink B | cluster | 1.84 | 1.00, one run | 0.54 | 0.2.0 | 56 / 56 |
| chain B | cluster | 1.61 | 1.26, one run | 0.78 | 0.2.0 | 146 / 50 |
| chain B, sharded | one thread | 1.60 | 1.00 (0.75-1.10) | 0.63 (0.59-0.65) | `--jumps off` | 146 / 10,006 |
| `literal`, sharded | one thread | 1.58 | 1.03 (0.83-1.11) | 0.65 (0.63-0.75) | 0.1.0 | 18 / 34 |

- **Noise explains many.** Rules A at 1.5 million run the same rounds in the same binary on both sides, and gave 1.47 in one series and 0.94 in
  the other. In the series with 0.2.0, the fastest baseline of every rule set above 1.2 was `--jumps off`, with equal rounds.
- **Jumps really lose on one thread.** `literal` took 1.39 to 1.58 times the baseline in all four comparisons, and `counter` 1.17 to 1.39.
  The [bound](../docs/design/algorithm.md#when-to-jump) of 1.5 assumes that a jump costs 512 rounds; without exchanges it costs more.
- **Probably real:** small clusters against 0.1.0. It was over 1.2 times as fast on 7 of 21 rule sets, all with 128 to 659 rounds and under 2 s.
  The ranges overlap in five of them. We did not look for the cause.
- **Unresolved:** the sharded rule sets of 8.8 million states took 1.10 to 1.33 times as long as with `--jumps off` in all six single runs,
  with equal rounds. The candidate ran first in each, while more of the other comparisons were still running.

## What went wrong

- **The script was biased against the candidate,** which always ran first. In the first series, the native rule sets of 8.8 million states
  gave 1.39 to 1.42 on one thread and 1.13 to 1.30 on the cluster, in single runs, which looked like a cost of the jump probes. With a
  warm-up run, a rotating order and three runs, they gave 0.93 to 0.98 and 0.98 to 1.01. The script now does both; the series with 0.2.0 was not repeated.
- **Concurrent comparisons cannot resolve 20%.** Taking the fastest baseline and the worst of 88 inputs also selects noise. To decide a
  single input, rerun it alone with `--match` and more `--repeats`.
- **Two comparisons exceeded their timeouts.** ET Open mixed, sharded, on one thread in the first series, gave 1.14 in the second.
  Chain A on the cluster, in the second series, gave 0.38 against 0.1.0 and 0.45 against `--jumps off` in single runs on another machine.
- **The corpus stops at 8.8 million states.** It reaches hash rounds, batches and renumbering, but not the early jump, which starts at 2^26 states.
  A local cluster also has almost no latency, so it understates what fewer exchanges save.

## A series under less load

The candidate is `148bc98`, with all three baselines in one rotation, three runs each, and the new seed 70419. An otherwise idle machine of 32 cores ran
8 comparisons or 4 clusters at once. All digests were equal. [The last section](#release-030-against-010-and-020) has the ratios of each group.

**Two of 54 rule sets exceed 1.2, and one of 30 other inputs exceeds 1.5.**

| input | mode | ratio | candidate | baseline | which | rounds |
| --- | --- | ---: | --- | --- | --- | ---: |
| Zeek long offset | one thread | 1.25 | 0.09 (0.08-0.09) | 0.07 (0.07-0.08) | 0.1.0 | 739 / 626 |
| Snort dot-star, sharded | one thread | 1.22 | 2.36 (1.96-2.43) | 1.93 (1.88-2.00) | `--jumps off` | 31 / 31 |
| rules B, 1 million | cluster | 1.11 | 0.91 (0.87-1.04) | 0.82 (0.79-0.86) | 0.1.0 | |
| `literal` | one thread | 1.60 | 0.96 (0.75-0.97) | 0.60 (0.57-0.65) | 0.1.0 | 18 / 34 |
| chain B, sharded | one thread | 1.40 | 0.83 (0.83-0.95) | 0.60 (0.59-0.89) | `--jumps off` | 182 / 10,006 |
| `counter` | one thread | 1.35 | 0.73 (0.68-0.77) | 0.54 (0.51-0.68) | 0.1.0 | 19 / 34 |
| `mixed` | cluster | 1.20 | 0.52 (0.49-0.67) | 0.43 (0.43-0.55) | 0.2.0 | |

- Zeek and `literal` lost in the earlier series too. In a profile of `literal` before the new search, the exact depths took a quarter of the job.
- Snort runs the same rounds in the same binary on both sides, so it is probably noise.
- Against the releases alone, the generated rule sets take 0.83 of the time of 0.1.0 and 0.72 of that of 0.2.0 on one thread, as geometric means. The public ones take 0.96 and 0.76.
- For lack of time, the series has no inputs of 8.8 million states, so their sharded case stays unresolved. It also lacks depth-first numberings, three products,
  and, on the cluster, the public rule sets and sharded rules B.

## Release 0.3.0 against 0.1.0 and 0.2.0

A cell is the worst ratio of release 0.3.0's time to the baseline's, and then the geometric mean; below 1, 0.3.0 is faster.
The baseline is the faster of the named release and of 0.3.0 with `--jumps off`. Times are medians of three runs.

| mode | inputs | count | 0.1.0 | 0.2.0 |
| --- | --- | ---: | ---: | ---: |
| one thread | generated rule sets, 0.3 and 1.5 million states | 12 | 1.03, 0.97 | 1.03, 0.97 |
| | compiled public rule sets | 32 | 1.25, 1.02 | 1.22, 0.97 |
| | their products | 5 | 1.07, 1.01 | 1.07, 1.00 |
| | skewed, random and deep, 0.4 million | 26 | 1.60, 1.01 | 1.53, 1.09 |
| 4 local nodes | generated rule sets, 1 million | 5 | 1.11, 1.01 | 1.08, 1.01 |
| | skewed and deep, 0.4 million | 4 | 1.11, 0.42 | 1.20, 1.00 |

- The generated inputs have seed 70419. They come from `dfamin generate` and from two independent generators, which are not part of this project.
- The numberings are native and sharded; the products and the last row are native only.
- The machine is virtual, with 32 AMD EPYC cores, and ran only 8 comparisons or 4 clusters at a time. **One binary running the same rounds twice gave ratios of
  0.74 to 1.22 there,** so trust the means more than the worst ratios.
