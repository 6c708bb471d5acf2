# The structure of the engine

## Problem
One engine must use all cores of a process and of 400 machines, send few bytes, and resume on another set of machines.

## A rank per thread
We weighed threads that share a node's arrays against shared-nothing ranks, one per thread, and built only the second. It
keeps the engine free of locks, and lets tests run 1 to 7 ranks with crashes in milliseconds. Its price is that a change
goes once to each *rank* with an edge into the state, not once to each node: at most twice as often on 2-core machines, but
up to 16 times on random rows with 16 threads.

## Runs in place of transitions
Fingerprints are sums, so a rectangle of the table with one target can be added to a difference array in two steps.
Counts per state, on one rank:

| input | transitions | patches | runs | touches | keys after combining | renumberings |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| et_anchored | 64 | 1.7 | 2.1 | 1.0 | 1.0 | 1.0 |
| et_open_contents | 64 | 5.0 | 7.1 | 9.5 | 2.4 | 2.6 |
| l7_protocols | 64 | 3.8 | 4.7 | 5.9 | 0.6 | 2.1 |
| snort_bounded_repeat | 33 | 1.1 | 1.2 | 2.7 | 1.0 | 2.0 |
| snort_dot_star | 55 | 5.5 | 6.9 | 9.4 | 1.8 | 3.7 |
| zeek_long_offset | 64 | 1.2 | 1.4 | 2.4 | 1.0 | 1.9 |

The index has 8 to 46 times fewer entries than there are transitions. We guessed that this alone would beat Hopcroft's
algorithm by a wide margin. It did not: the first version took 3.1 s on snort_dot_star, against 1.8 s. The counts were
small, but each step missed the cache and the TLB. Summing one region of 8,192 states at a time cut the rounds from 0.96 to
0.77 s there (single runs on a loaded machine); `kernels.md` continues from that point.

## Finding the remainder of a block
If the untouched remainder is not the largest part, its members must be told, and they sent no key.

- Letting the remainder always keep the number is quadratic on some chains.
- Broadcasting each such block does not scale: blocks of three states cause it all the time.
- Keeping child blocks on their parent's owner needs no message, but pins a whole family to one rank.
- **Chosen:** a block's owner lists the ranks that held members at its birth. The lists travel with the next changes. Each
  rank finds its members in an append-only list that is sorted on first use.

The first three were rejected by reasoning, not built.

## Heavy blocks
We first wanted to number the parts of a heavy block on the ranks that received them. The numbering would then depend on
which blocks are spread, so the choice could not depend on the load. Instead those ranks send tallies to the block's owner.
That costs two exchanges, but spreading becomes invisible in the numbering, and tests choose its limits at random. In the
2-billion-state run, 19 of 597 rounds were spread.

## What the log holds
Only `(state, block)`. The parent of a block is the second highest block of any member, and sizes are recounted, so nothing
per block is stored.

## A round as four steps
Seven files wrote to the 17 public fields of one `RoundState`, and five chose the variant. Now `RankPartition` owns the partition,
a round returns its unsent messages in a `RoundResult`, and `choose_round_plan` is a function of the last totals.

- **Forwarded rounds caused most of the tangle.** They left a round's messages in one of three states, which the log, the tree and the
  next round all had to know. They saved one exchange in three in the 550 small rounds of `ids`, which jumps now skip, and
  never applied to wide layers such as those of a lattice. We deleted them; they are last in 28d7e7c.
- The gather variant needed a reduction to count the splittable rows. Their number lies between the states minus the blocks and
  twice that, which is close enough, so the plan needs no communication.
- The tree's cache of block sizes had to be invalidated by its caller. It now compares the block count itself.
- A job on one node shares memory between its ranks. `minimize` could rely on only a running rank aborting the group. A node aborts
  from outside, so a rank that leaves must first wait for those that still read its arrays.

`digest` and `numbering_digest` of three samples on 1 and 5 threads equalled those of 0.1.0 after this change (681defe).
