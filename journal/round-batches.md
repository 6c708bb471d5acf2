# Round batches

## Problem
On 400 machines, the 370 narrow rounds of the second independent generator's `ids` took 1,123 exchanges and 75 s. A node was
busy for 3 s of that. An almost empty exchange costs 20 to 60 ms there, and about 7 ms on 100 machines.

## Equal numbers on any ranks
Speculation changes the fingerprints, and subblocks are ordered by them. We considered three ways to keep the numbering:

| option | gain | why not |
| --- | --- | --- |
| Order subblocks by a checksum of their members. | A batch could end for any reason, and `minimize` would need none. | Every key of every wide round carries 4 more incompressible bytes, a spread block needs a second redistribution, and the remainder bias is lost. |
| Send linear hashes, so that speculation shifts the fingerprints of a block by a constant. | the same | Plain rounds would send 8 bytes in place of a child index, and need new coefficients for every symbol set in every round. |
| **End batches by counts that depend on the input alone.** | Wide rounds are unchanged. | chosen |

Only the last was built. Its price is that the rule cannot see the cluster. It assumes 5 million states a machine.

The log had to change too. A remainder of one member does not learn that it is alone until it is touched, but a recovery used
to recount the blocks and tell it. It would then stop sending speculative changes, and the numbers would differ. The log now has the
size class of each update. That also removed a lookup from recoveries.

## When to end a batch
Exchanges from round 48 on, in a sequential model. *Waste* is the in-degree of the speculating states beyond that of the
cheapest step so far, and `n` is the state count. The generated inputs have 2 million states.

| allowed waste | second generator | our `ids` | ET Open contents | Snort bounded repeats |
| --- | ---: | ---: | ---: | ---: |
| no batches | 867 | 1,647 | 1,833 | 1,374 |
| as much as the plain rounds | 313 | 1,619 | 833 | 510 |
| that and 0.005 `n` | 313 | 1,515 | 812 | 510 |
| that and 0.05 `n` | 313 | 1,185 | 776 | 510 |
| that and 0.3 `n` | 313 | 1,021 | 750 | 510 |
| 0.05 `n`, and at most 0.25 `n` a step | 447 | 1,217 | 776 | 634 |

- Only our `ids` needs an allowance in proportion to `n`. At 0.3 `n` it sends 119 bytes a state in place of 34, and gains no time.
- A fixed share of `n` would ruin deep inputs on one machine: thousands of batches would each waste it. So the allowance grows
  with `n^2`, as the cost of an exchange does. It is 0.06 `n` at 2 billion states, and almost nothing at 10 million.
- Recognizing hot states that are alone would save at most 5% of the exchanges. It was not built.

**Our first rule was too generous.** It allowed as much waste as the plain rounds cost, and kept any batch of two rounds
(d9d6276). On `layered` with 8.5 million states and 5,000 rounds, the rounds of `minimize` then took twice as long. We had
also overlooked that a batch costs more for each touch even without waste: its states have left the cache when the numbers arrive.
The limit is now a quarter, and a short batch must pay for itself.

Operations of all ordinary rounds, and their bytes a state, from `traffic-benchmark --ranks 8 --jumps off` with 9 million states:

| input | rounds | no batches | first rule, with the cap of `n / 32` | final rule |
| --- | ---: | ---: | ---: | ---: |
| the second generator's `ids` | 240 | 696, 14.1 | 301, 15.7 | 336, 15.2 |
| our `ids` | 574 | 1,598, 27.1 | 1,109, 28.4 | 1,393, 27.4 |
| the first generator's `ids` | 79 | 241, 27.3 | 242, 27.7 | 242, 27.7 |

The first generator gains nothing at this size: it renumbers hot states until the last round. The final rule is stricter than the first
only in small jobs. With it, batches change the processor time of `minimize` on one thread by 0 to 3%, on `layered` and the first two
inputs. Those are medians of three runs on a loaded machine, where runs differ by 10%.

## Vetoes
On 400 machines those batches still took 731 exchanges for 370 rounds. Almost all ended by the limit on waste. When the front of a literal
reaches its first symbols, it touches whole blocks near the root of the trie. They do not split, but their speculation touches everything within three steps.

We counted the exchanges from the 11th round after the hash rounds, on one rank, with the limits that 2 billion states get. *Long literals* is the
second generator with 30 million states and 3,000 rules, 3% of them long, which gives about as many long literals as its full size. Our `ids` and the first
generator (depth 300) have 9 million states. Each cell has exchanges, and millions of touches:

| | long literals, 387 rounds | our `ids`, 572 | first generator, 268 |
| --- | --- | --- | --- |
| before | 719, 54 | 1,132, 25 | 355, 14 |
| an exchange priced 8 times higher, and twice the cap on waste | 646, 111 | 1,132, 118 | 341, 18 |
| **that and vetoes** | 484, 34 | 814, 39 | 330, 16 |

The goal of 1.1 exchanges a round is missed. In the first 150 rounds of our `ids`, dozens of literals end in each round, and most rounds have a
conflict: some deep state shares the block of a pivot, but continues its own literal on the changed symbol. Such a round takes three exchanges, as a plain one does.

With the real limits of these sizes, `traffic-benchmark --ranks 8 --jumps off` counts these operations and bytes a state in all ordinary rounds:

| input | before | now |
| --- | --- | --- |
| our `ids`, 9 million states | 1,427, 27.2 | 962, 29.3 |
| the second generator, 12 million | 446, 13.8 | 431, 14.7 |
| the first generator with depth 300, 9 million | 814, 10.2 | 813, 11.0 |

Vetoes do not help the Snort and ET Open bounded repeats. From round 64 on, with the limits of 2 billion states, they take 783 and 871 exchanges for about 443 rounds.
The discarded steps that we looked at touch too many states of heavy blocks, which a batch cannot spread.

The variants, in a prototype with the old limits, no pauses, and hot states from an in-degree of 1,024:

| who vetoes what | long literals | our `ids` |
| --- | ---: | ---: |
| nobody | 696 | 1,090 |
| a state that is much hotter than its changed targets | 682 | 1,005 |
| only if it is also a pivot | 612 | 951 |
| the same, but for its own block only | 638 | 1,004 |
| without pivots, and only if the batch would otherwise end | 604 | 1,009 |
| without pivots, and exact changes carry blocks | 528 | 877 |
| **with pivots, and exact changes carry blocks** | 470 | 798 |
| the same, with one election after round 0 | 514 | 839 |
| the same as the best, with hot states from 256 | 520 | 862 |

- We first blamed the conflicts on real splits. Most came from the child index, which is almost always 1. Unrelated literals then have equal
  fingerprints in the first step, one veto silences them all, and the next batch fails in the same way.
- Pivots alone took 602 exchanges on the first generator (with pauses), against 335 with both conditions. We suppose that the hot states of its counter tie, so that a pivot leaves some block in each round.
- A veto for one block leaves the cold states that inherit the transition. Each starts a vain front of its own.
- An election is two steps old when it takes effect, so pivots are no function of the partition, and the log has to hold them.
- Vain changes kept one batch running for 18 steps after the last split. A flag now ends it. The tables predate that.

**Deferral was not built.** Announcing a conflicting subblock at the end of the batch would avoid the restart. But the states that look alike to their predecessors
are then no subtree of the lineage, once the part that retains the number sends a change. The certificate would need a list of names for each block.
Deferring the split of hot blocks needs only a small change in the verifier, but stops the fronts: the deep states of a literal are in the blocks of their hot failure states.

## Tree rounds stay
We had hoped that batches would replace them. But where speculation spreads quickly, a batch ends after a step or two, and a round
then takes two or three exchanges. The tree takes one traversal whatever the input. So batches start only above its limits.
