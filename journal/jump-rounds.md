# Jumps

## Problem
A round of three exchanges costs about 25 ms on 16 machines and 110 ms on 400, so a chain of depth 50,000 would take 20 minutes
or 1.5 hours. `small-rounds.md` makes a round cheaper, and `reachability.md` the search. Jumps skip rounds.

## Design
| input | rounds without | rounds with |
| --- | ---: | ---: |
| `counter`, depth 50,000, 50 million states | about 50,000, by construction | 34 |
| `literal`, the same | about 50,000, by construction | 34 |
| zeek_long_offset | 32,405 | 626 |
| `layered`, depth 50,000 | 50,001 | 50,001 |

- **The distance alone is not enough for parallel chains.** With 1,000 counters that end in different labels it would
  separate the layers, and the labels would still need 50,000 rounds to travel back. The value is therefore the pair
  (distance, lowest block at that distance), which is just as invariant.
- **Plain doubling** costs 16 remote lookups a state at this depth. We use random priorities instead: a state advances only to
  the next state of higher priority, and the resulting shallow forest is resolved from the top. By analysis that is
  about three lookups a state; we did not build the plain version.
- **The witness path** runs to its exit from the active blocks, not for 2^k steps, so that it fits the same routine.
- **The certificate stores the values.** The verifier checks their defining equation in one pass, and needs no doubling.
- **A trap found by reading, before any test ran.** The log is flushed before a jump. The schedule had already been advanced
  then, so a crash during the jump would have skipped it after recovery and changed the numbering.

## When jumps fail
We found no way to skip rounds on chains with back edges, and there jumps may cost at most 15%. At first the failed attempts on
`layered` took 1.5 s of processor time. That was 4% of a job on 8 nodes, which hid that it almost doubled a job on one thread.

So a jump is now probed first (179426c). A backward search of 32 levels must find a witness path, and the distance rule is skipped
on dense rows with several equally near targets. Seconds of the whole job on `layered`, as the median and range of three
alternating runs on an idle 32-core machine:

| states, depth | on | `--jumps off` | with probes | without probes |
| --- | --- | --- | --- | --- |
| 400,000, 50,000 | 1 thread | 1.66 (1.60-1.79) | 1.79 (1.67-2.17) | 3.25 (2.77-3.38) |
| 400,000, 50,000 | 16 threads | 1.27 (1.16-1.35) | 1.34 (1.19-1.47) | 1.61 (1.41-1.64) |
| 1 million, 1,000 | 1 thread | 3.30 (3.03-3.66) | 3.33 (3.00-3.80) | 3.11 (3.06-3.41) |
| 4 million, 1,000 | 16 threads | 2.60 (2.57-2.71) | 2.87 (2.73-4.07) | 2.65 (2.58-2.76) |
| 2 million, 1,000 | 8 local nodes | 5.29 (4.84-5.57) | 4.83 (4.80-5.13) | |
| 400,000, 50,000 | 8 local nodes | 15.5 (15.1-16.9) | 18.6 (17.0-19.2) | |
| the same, six runs each | 8 local nodes | 14.8 (12.5-55.1) | 13.8 (12.8-22.1) | |

The sixth row misses the target, but timers showed only 0.08 s in all attempts of such a job. The job with jumps had always run
first, right after much larger ones. The last row has the order off, on, on, off; in its worst run the host withheld the processors.

The probes can also reject a jump that would have worked: a distance jump on dense rows whose guess happens to be right.

## The cost of a check
`ids` never jumps, but each of its five checks listed the active blocks. On 400 machines, those in rounds 32 and 64 took an
exchange of 2 MB a rank and several reductions. The block count bounds the members of large blocks, so a check can now end after
one reduction, with the same decision.
