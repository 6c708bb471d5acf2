# The cost of output and verification on a cluster

## Problem

In 0.1.0, output and verification of 2 billion `ids` states took 9 and 24 s on 400 machines. The budget for both is 19 s. Meanwhile the
refinement became faster by moving work into the certificate: traces and jump values each need a sweep over the output rows.

The figures below come from a throw-away driver that ran the engine on 32 ranks in one process, with a cluster's encodings, and counted
each collective operation and each access to the store. Counts are exact. Processor times are from a loaded machine and vary by 20%.
`ids` has 12 million states, 97% of them distinct. *Redundant* is the IDS family of an independent generator, with 16.8 million states
and 3.7 million distinct ones. `sink` is that generator's, with 2 million states.

## Roofline

For `ids` at 5 million states a machine, per machine. Messages are scaled by 1.6, the ratio of distinct targets per state at full size
to that in the driver, which is an estimate.

| Resource | Per state | Seconds |
| --- | --- | --- |
| Writing the result and the lineage, with parity | 43 bytes | 2.7 to 5.4 at 80 to 40 MB/s |
| Reading the result and the certificate back | 32 bytes | 2.0 to 4.0, behind the computation |
| Messages | about 70 bytes | 4.4 to 8.8 |
| Collective operations | 100 in all | 2 at 20 ms each |
| Processor time of a rank | 2,200 to 2,700 ns | 5.6 to 6.8, and twice that on the slowest machine |

The first guess was that bytes and waiting dominate. A trace on 16 machines of 2 cores, at 5 million states each, said otherwise: output
and verification took 6.3 and 16.6 s, of which the network had 0.4 and 0.5 s, and the slowest rank of each step 6.0 and 14.2 s. The
process used 5.1 and 14.2 s of processor time, storage and encryption included. **So processor time is the limit, and that run
missed the 19 s.** It predates the last three rows of the next table.

## Changes

Each by itself, on `ids` unless another input is named.

| Change | Before | After |
| --- | --- | --- |
| The verifier takes the input pieces that the rank has loaded | reads 17.9 bytes a state; `sink` 148 | none |
| Fingerprints of 5 bits more than a rank's key count needs, then whole keys for the 2% that collide | about 11 bytes a state (`verification.md`) | 3.6 |
| Later sweeps reuse the decoded output rows | 130 ns a state and sweep | under 20 |
| Batches of up to 256 bytes a state instead of 128 | 114 operations; `sink` 165 | 81; `sink` about 100 |
| A rank learns in one bit whether its member of a block is the smallest | redundant: 5.7 bytes a state | 3.3 |
| A jump's maximum over expanded rows, instead of two lists of each row's edges | 1,290 ns a state for two jumps | 500 |
| The certificate's columns are located together, and read during the input sweep | 103 operations, and 14 waits for storage | 89, and none of their own |
| Members that wait for an exchange lie in groups, not in one growing array; their table is prefetched | redundant: 977 ns a state | 667; then 773 to 631 on 8 ranks |
| Traces are checked on 64 rows at once | redundant: 27 ns a state | 8 |

Two more were not measured by themselves. The state map becomes durable while the first output rows are computed. Rows that have
subblocks of round 0 only are neither fetched nor hashed.

**Reusing the loaded input** at first rested on the input checksum alone, which misses several errors in one row with a probability of
2^-31. That was weaker than reading again, so each piece now carries an XXH3 from the time of loading.

Both phases together, with the two builds running at the same time on the same cores. The right side includes the new checks of traces
and of a jump, which 0.1.0 did not need on these inputs.

| Input | Build | Operations | Messages, bytes a state | Written | Read | Output, ns a state | Verification, ns a state |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ids` | bf32996 | 145 to 151 | 41.0 | 21.5 | 39.4 | 589, 635, 707 | 1,402, 1,459, 1,460 |
| | 055014b | 96 to 100 | 44.7 | 21.5 | 32.4 | 563, 603, 667 | 1,666, 1,949, 2,037 |
| redundant | bf32996 | 102 to 110 | 18.2 | 3.4 | 9.7 | 159, 162, 172 | 610, 777, 786 |
| | 055014b | 64 to 67 | 15.6 | 3.0 | 13.0 | 142, 175, 179 | 641, 701, 794 |
| `sink` | bf32996 | 199 to 211 | 285.8 | 46 | 205.8 | 1,508, 1,519, 1,565 | 4,993, 5,546, 5,737 |
| | 055014b | 115 to 118 | 250.6 | 46 | 61.1 | 1,271, 1,390, 1,399 | 4,511, 4,898, 5,392 |

On `ids`, the traces cost about 300 ns and 15 bytes a state, and a jump about 250 ns and 2 bytes. So its verification needs more processor
time than in 0.1.0.

On one thread, the jumps likewise make the verification of some samples slower than in 0.1.0. Three alternating runs on a loaded machine took
102 to 108 and then 131 to 166 ms on et_open_contents, and 499 to 682 and then 784 to 1,049 ms on snort_bounded_repeat. The ranges of et_mixed,
et_dot_star, snort_dot_star and l7_protocols overlapped or nearly so. After those runs, rows with few edges went back to edge lists, which took
the jump sweeps' row kernels from 26% to 18% of the profile of snort_bounded_repeat.

## What failed or was left out

- **Estimating the bit-packed size of targets from a prefix** should save 40 ns a state of encoding. It chose wrongly often enough to add 2% to
  3% to the stored rows.
- **Smaller batches**, to touch less fresh memory, saved no processor time, and took `ids` on 8 ranks from 83 to 109 and 187 operations.
- **XXH3 with run-time dispatch** hashed a row in 37 ns instead of 42 or more: too little for a path that exists only on x86.
- **Verifying from memory while the output is written**, and comparing the stored bytes afterwards, was not built. The writes already overlap the
  next batch, and the trace shows the cores busy in both phases.
- **One lookup plan for all output sweeps** was not built. By the trace it would save 0.3 s of a rank's 5.5 s, for 46 more bytes a state. Fusing the
  sweeps would save a little more, but an interruption would repeat all of them.
- **Handing over decoded input rows** would save 140 ns a state, but the verifier would no longer start from stored bytes.
