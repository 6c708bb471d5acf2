# The exchanges of a small round

## Problem
On 400 machines an exchange takes about 30 ms when it is almost empty, and 60 to 100 ms with 64 KB a rank. `ids` has 550 rounds
in which a rank computes for a few milliseconds, and each took three exchanges. Times on real machines are single runs.

## Tree rounds and forwarding
`layered` with 10,000 rounds of 8 changes, on 8 local nodes of 4 ranks, as the range of three alternating runs:

| form | ms a round |
| --- | --- |
| three exchanges | 0.39-0.42 |
| forwarding: keys carry their subscribers, two exchanges | 0.28-0.32 |
| tree | 0.14-0.17 |

On 400 machines such rounds take 27 to 30 ms on the tree. Rounds of 5,000 changes took 112 ms with three exchanges. They
split few blocks, so forwarding would overload one owner. We raised the tree's limit from 4,096 to 32,768 touched states
instead (27d4796), and they now take 51 ms. That run also had the new fan-out and broadcast of `exchange-routing.md`.

- We expected a traversal of the tree to be cheaper than an exchange. On 100 machines both cost 13 to 16 ms, so the gain is in
  the number of operations.
- We considered sending every touched state to every rank, so that all could number the parts. A layer with back edges touches
  about 64 times more states than it changes, so the root decides, and only changes travel down.
- **Forwarding loses within one process.** The rounds of `ids` with 4 million states on 16 threads took 628-668 ms with it and
  533-578 without. It is now off among ranks that share memory.
- Hot targets defeat it, because they have a subscriber on every rank. So does a renumbered remainder, whose states sent no key.

## Remainders
One block whose remainder is renumbered costs all ranks the third exchange. So a remainder counts as larger by a bias:

| bias | 0 | 1 | **2** | 8 | 32 |
| --- | ---: | ---: | ---: | ---: | ---: |
| `ids`, 4 million states: such rounds, of 597 | 291 | 110 | 104 | 109 | 292 |
| touches per state | 20.6 | 20.5 | 20.5 | 20.6 | 26.3 |
| ET Open contents: such rounds, of 659 | 66 | 59 | 58 | 76 | 42 |
| touches per state | 9.5 | 9.8 | 9.7 | 11.1 | 13.0 |

We had guessed that more bias means fewer such rounds. But renumbering the larger part touches the larger part of its
predecessors next. A factor does no better. Of the rounds of `ids` after the 44th, 70 renumber a remainder; with a factor of 2,
4, 8 or 32 it is 68, 70, 97 or 247. Never renumbering one touches 14 times as many states in those rounds.

## Checkpoints
A trace of 2 billion states on 400 machines showed 70 exchanges of 80 to 100 ms that only moved log records to the ranks that
write them, and 130 gathers of the segments. Both now travel as sections of the exchange that returns the numbers. The records
wait for that only before a forwarded round, so a commit is one short round later. In a tree round every rank gets all changes,
so one rank logs them without an exchange. Tests count the operations; we did not time this change by itself on a cluster.

## Not built
Late notification of a remainder's predecessors would save the third exchange and give the same result. But the rounds would no
longer be Moore's, on which the certificate of minimality depends.
