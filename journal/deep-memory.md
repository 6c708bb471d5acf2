# Deep inputs in the memory of sweep rounds

## Problem
A large input is admitted at about 45 usable bytes a state, the need of its sweep rounds. If 64 of those did not finish it, the index rounds
and jumps needed more, and the job could stall: `mixed` with 20 million states ran out of memory at its least limit, even with `--jumps off`.

## Options
| option | verdict |
| --- | --- |
| Admit every input at the memory of a jump | Doubles the cluster for the inputs that never jump. |
| No jumps after sweep rounds | Changes the block numbers, and costs a round a level. |
| A file-backed heap | Not tried again: it has no checksums, and the kernel chooses what to evict. |
| Slice the largest array, and spill by stage | Chosen. The rank's memory decides, and no block number changes. |

## What each change frees
The bytes are sizes of arrays with 32-bit IDs, not separate measurements.

| change | bytes a state | in |
| --- | ---: | --- |
| The difference array covers a slice of the positions. Terms of 16 bytes wait by slice, and full pages are encoded and spilled. | 14 | rounds |
| The in-degrees become one bit once the weights exist. | 4 | rounds and jumps |
| The partition and the block table are spilled while depths, values or path hashes are computed. | 18 to 24 | jumps |
| Depths and parents are spilled between their uses. | 4 to 8 | jumps, and the rounds after one |
| The equation is built in place, and the parameters are freed before the values are staged. | 8, 4 | jumps |
| Links double in place; no search exists meanwhile; no `min_values_`. | about 16, 12, 8 | jumps |

## Measurements
`traffic-benchmark --ranks 2 --memory 44 --min-swept-states 1000000000`, single runs on an overloaded machine. Digests and numbering digests were equal before and after.

| input | peak of the rounds | peak of the jump | exchanges | ns a state |
| --- | --- | --- | --- | --- |
| `mixed`, 10 million, depth 20,000 | 64 to 42 | 72 to 42 | 2,179 to 2,200 | 3,080 to 3,200 |
| `literal`, 6 million, depth 20,000 | 69 to 41 | 74 to 47 | 2,489 to 3,069 | 7,930 to 8,640 |
| `fibonacci`, 6 million | 59 to 42 | 69 to 49 | 1,472 to 1,899 | 3,460 to 3,750 |

`literal` was measured before the last two savings of 4 bytes, which took the jump of `mixed` from 47 to 42.

## What failed
- The first version gave wrong blocks, which the verifier and the check of the block count caught: the round held a span of the partition
  across the jump, and a restored array has a new address. `JumpScope` and the round now fetch their spans after a stage.
- Following the links in place did not lower the 54 bytes of the forest shortcut, nor did freeing the parameters lower the 49 of a path hash.
  The cause was not isolated.
