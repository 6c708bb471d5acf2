# Deep and wide searches

## Problem
The search is as deep as the automaton. With an exchange per level, `layered` took 18 ms a level on 400 machines, which made a
narrow round cost 45 ms against a target of 30. On `random`, half of the search's time went into a copy of all targets.

## Proof by order
One pass replaces the search if the numbering is a compiler's: 1 s for 2 billion `ids` states on 400 machines. A scrambled
numbering defeats it, so the first batch is small and ends the pass early.

## No barrier per level
We had first rejected this, because it needs point-to-point messages and termination detection. A tree wave that repeats all
targets made both simple: a datagram may be lost, and an empty wave proves termination. Each wave also renews a small
allowance of datagrams, so that a broken link silences the network, which the fault detector relies on.

| ms a level of `layered` | exchange per level | datagrams and waves |
| --- | ---: | ---: |
| 8 local nodes, busy machine | 0.11-0.26 | 0.02-0.06 |
| 8 local nodes of 4 ranks, idle machine, three alternating runs | 0.061-0.071 | 0.037-0.042 |
| 32 local nodes with a simulated hop of 1.5 ms | 5.9 | 0.9 |
| 400 machines, single runs | 18 | 1.4 |

Every rank receives every target of a wave, so a frontier of more than 4,096 states defeats it: layers of 5,000 states take
10 ms each on 400 machines. Within one process, a barrier is cheap and the search does not use datagrams.

## Long paths
A slow search gives each state one successor and visits whole paths by doubling. Marking forward from the frontier suits
layered graphs. Following predecessors would die out, since about a third of the states have none on a given symbol.

The first version contracted the paths twice, to mark them and then to get depths. On 16 machines it took 10.4 and 14.6 s for
`counter` with 50 million states at depths 10 and 50,000, 6.1 and 9.7 s for `literal`, and 11.5 s for a `cycle` of 10 million.
Now the depths travel with the marks (c5c2fe0). `layered` defeats both choices of successor, so attempts back off 32-fold.

## Stored targets and shared visits
The search reads incompressible rows in their stored form. After a wide step, the ranks exchange their visited states, because
otherwise each sends nearly every state (9f0ff5a). That needs a bit for each state of the automaton on each rank, so a job with
more than 2^26 states and more than 32 ranks keeps only a lossy cache.

Seconds of the phase with 2 million states, as the range of three runs on a half-loaded machine:

| change | input | before | after |
| --- | --- | --- | --- |
| 9f0ff5a | `random`, 1 thread | 0.89-1.59 | 0.42-0.66 |
| 9f0ff5a | `random`, 4 threads | 0.55-0.58 | 0.19-0.21 |
| c5c2fe0 | `cycle`, 4 threads | 0.31-0.32 | 0.15-0.17 |
