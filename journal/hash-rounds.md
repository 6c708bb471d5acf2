# Weights and hash rounds

## Problem
In 0.1.0 the wide first rounds of a rule set touch each state 20 to 40 times, and every touch may send a 13-byte key. They took
51 of the main job's 205 s on `generate ids`, and 90 of 145 s on an independent IDS generator ("independent" below).

Unless stated, figures for 16 machines are single runs of 80 million states on 2-core machines, and the others are exact counts
on one machine.

## Weights, by themselves
The subblock with the largest sum of `1 + in_degree / (4 * symbol_count + 1)` retains the number. Touches per state, without jumps:

| input | 0.1.0 | weights |
| --- | ---: | ---: |
| independent, 4 million states | 25.3 | 18.8 |
| `ids`, 4 million | 20.5 | 19.9 |
| ET mixed, large | 21.3 | 19.7 |
| Snort dot-star | 9.4 | 9.1 |

On 16 machines, the rounds of the independent input sent 143 bytes a state with weights, and took 28 s. Without them they took 46 s
and about 245 bytes, after subtracting two useless jumps.

- The weight replaces the member count everywhere, so keys did not grow. The price is that a hot singleton has a size above 1, and
  keeps sending a key when it is touched.
- The model's unit, the mean in-degree, gives half of a random automaton's states weight 2. They would never be recognized as
  singletons. With four times the mean, no random state is hot.
- In-degrees need the edge index, which random inputs never build. So a sample of rows decides whether an input gets weights. The
  old sample for gather rounds depends on the rank count, which is harmless there but would change block numbers here.
- **Wrong guess:** 256 rows of a chunk would do as that sample. In a large rule set they have 16 to 22 distinct targets each, and a
  whole chunk 5.5, against 16 for a chain and 23 to 64 for the random families. Our first cluster run silently had neither weights nor
  hash rounds.

## Hash rounds
The model kept a 40-bit hash per state and let the verifier replay all rounds. We changed both.

- **A state keeps only the digits that it has sent.** A difference then advances one level in 1.44 rounds on average, not 1.33 (calculated;
  we saw 1.35). In return the digits are the whole checkpoint: 2 bytes a state for 8 rounds, where the hash would need 5 each time.
- **The verifier does not replay.** With the traces known, all rounds of a row are independent equations. One sweep fetches each
  target's trace once, and checks 64 rounds in 8 vector lanes. A replay would have doubled the exchanges.
- **Two bits, not four,** by calculation only: four bits need a quarter fewer rounds, but half as many bytes again.

Touches per state that remain for ordinary rounds, without jumps:

| hash rounds | 0 | 16 | 32 | 48 | 64 |
| --- | ---: | ---: | ---: | ---: | ---: |
| independent | 18.8 | 11.5 | 5.1 | 3.3 | 2.5 |
| `ids` | 19.9 | 11.1 | 7.6 | 4.4 | 2.2 |
| ET mixed, large | 19.7 | 13.9 | 5.6 | 2.1 | 1.2 |
| Snort dot-star | 9.1 | 3.9 | 2.0 | 1.7 | 1.7 |

On 16 machines, by themselves, with weights in every row:

| input | hash rounds | rounds, s | bytes a state: rounds, verification | whole job, s |
| --- | ---: | ---: | --- | ---: |
| independent, jumps off | 0 | 27.9 | 143, 19 | 59.2 |
| | 48 (automatic) | 23.3 | 94, 26 | 54.9 |
| | 64 | 23.5 | 99, 29 | 57.0 |
| `ids`, with the first version of the jumps | 0 | 52.4 | 151, 23 | 86.9 |
| | 16 | 63.2 | 134, 29 | 101.8 |
| | 64 (automatic) | 28.1 | 106, 35 | 61.5 |

The runs of the independent input, and perhaps others in this table, had the first speed probe, which gave less work to the fastest
machines ([waiting.md](waiting.md#what-to-measure)). Their seconds are therefore rough; the bytes do not depend on it.

**Wrong guess:** the network would limit a hash round. On 16 machines it takes 0.17 s, of which the network has under 0.01. A rank
computes for 0.077 s, and the slowest one twice as long.

### The kernel
Nanoseconds per state and round on a busy machine:

| version | `ids` | independent |
| --- | ---: | ---: |
| walk the edge index, which is sorted by target, and update a 16-bit difference array | 42 | |
| copy the runs, grouped by source chunk, so that the array stays in the first-level cache | about 30 | 12.5 |
| decode the runs with vector instructions | | about 10 |

Unrolling the scalar loop changed nothing (2.1 ns a run), so we were wrong to suspect store forwarding; it is bound by its 22
instructions. Ten-byte runs with unpacked digits were as fast as the vector version (1.5 to 1.7 ns), with more memory traffic.
Streaming the runs alone takes 0.4 ns. The copy was later removed: see [compact-index.md](compact-index.md).

### When to stop
- The states that the last two rounds renumbered are a bad signal. `ids` renumbers 2% of them for many rounds, while hot targets
  among those touch half of all states.
- So we estimate the transitions into the renumbered states over a whole pass: from one block in 64, and from all hot states.
  On the independent input the passes gain 37, 21, 13, 4.4, 0.9 and 0.6 transitions a state. Stopping below 3 was the best of
  the three runs above.
- `ids` has quiet passes between bursts, when a dot-star flag becomes visible. No local rule foresees those.

### Why only from 2^23 states
Block numbers may not depend on the machine count, so the state count stands for it. On one thread, 64 hash rounds and their
verification cost about as much as the touches that they save: 4.9 + 1.6 s against 4.6 + 1.6 s for rounds and verification of the
independent input with 4 million states (single runs, busy machine).

## Waiting in hash rounds
On 400 machines, 64 hash rounds took 19 s in 94 operations, while the mean node was busy for about 5 s. A trace of the second independent generator on 24
machines, with 5 million states each, divides a pass of 1.05 s:

| part | seconds | cause |
| --- | ---: | --- |
| eight sweeps | 0.72 | The mean rank needs 32 ms of processor time for one. The machines' means range from 19 to 58. |
| the write of the traces | 0.2 | It takes about 110 ms of a node's processor time, on threads that preempt the ranks. |
| the stop decision and the commit | 0.12 | Four global operations, each of which costs 80 to 95 ms on 400 machines. |

### Piggybacking
The three exchanges of the stop decision now travel with the first three rounds of the next pass, and the commit with the fourth. That leaves 63 of 88 operations,
with the same bytes, passes and numbering. An early stop discards two sweeps and three exchanges of digits, during which the last write becomes durable. Deciding
by an earlier window of rounds would waste nothing, but change the numbering. Ranks in shared memory do not speculate.

On 100 machines the difference is within the noise of single runs: 13.0 s, against 13.6 and 12.6 before. A node sent 115 instead of 142 and 150 MB, probably because
nearly empty exchanges no longer lower the radix. We keep the change for larger clusters, where an operation costs more, but did not time it there by itself.

### Overlap that was not built
| idea | why not |
| --- | --- |
| Sum the runs into local targets during the exchange. | **Wrong guess:** that there are many. On one of 800 ranks they are 0.0% and 0.1% of the runs of the independent generators, and 11% of those of `ids`. |
| Interleave two pipelines. | Each round needs the digits of the one before from most nodes, so the chain of exchanges is as long for the same depth. |
| Sum the digits of each peer as they arrive. | That needs direct messages. A rank has targets on over half of 400 nodes, with a median of 1 to 2 KB each, and a message costs 0.1 to 0.5 ms. |
| Compress the traces. | Deflate leaves 43% of the first pass, and 74 to 87% of the others (second independent generator, 10 million states). |

### The sweep against its roofline
Nanoseconds a run for one of 800 ranks at 2 billion states. Medians of nine alternating sweeps, on an overloaded Xeon:

| version | second generator | first | `ids` |
| --- | ---: | ---: | ---: |
| only reading the entries | 0.73 | 0.61 | 0.72 |
| **scalar** | 3.58 | 3.49 | 3.55 |
| AVX-512 decodes batches of 256, and omits digits of 0 (in 84bc89f) | 2.75 | 2.74 | 2.73 |
| the same, interleaved with the updates | 2.81 | 2.74 | 2.91 |
| interleaved, without omitting | 3.36 | 3.35 | 3.51 |
| interleaved, with prefetching of the differences | 3.43 | 3.39 | 3.29 |
| interleaved, with one update for a run of one row | 2.97 | 3.00 | 3.20 |

Decoding takes 1.1 to 1.2 ns. The rest is the two updates of a run, which are hardly faster if all differences fit the first-level cache. With AVX2, the vector
version gains nothing. The same commit unrolled the prefix sums and used wider vectors to append and pack the digits, which took those steps from about 3.9 to 2.6 ns a state.

**Wrong guess:** that this would carry over to other machines. On the 100 machines, a binary that alternated its kernels by round needed 30.3 ms of processor time a round with
the vector version, and 30.3 to 31.6 with three other ways of prefetching. The old code needed 30, and the unchanged steps of both jobs took equal times. The scalar fallback, which read packed digits,
needed 34.5. On an idle EPYC without AVX-512, the rounds of `minimize` took 3.76, 4.02 and 3.16 s before, and 3.96, 3.05 and 3.60 after (second generator, 20 million states,
8 threads). So we removed the new kernels.
