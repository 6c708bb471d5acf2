# One implementation of lookups

## Problem
Output and verification read remote arrays one-sidedly, and all other phases collectively. Each kind had its own code for requests and replies. The state map and the
renumbering each repeated the handler that reads an array, and three places sent minimums to the owners of keys. 1b65aa6 is the last commit with those.

## Options
| option | assessment |
| --- | --- |
| only one-sided calls | A message costs 0.1 to 0.5 ms whatever its size ([exchange-routing.md](exchange-routing.md)), so a small lookup with 400 owners costs more than two routed exchanges. One I/O thread would also answer the gather rounds of all ranks of a node. |
| only collective calls | A stolen [piece task](piece-tasks.md) could not read its targets. |
| **both, below one interface** | `CallMode` selects the transport in `RankService`. `LookupService` is the only code that encodes, answers and merges requests, and `ArrayLookup` the only handler for plain arrays. |

`LookupPlan::lower_values` replaced the three loops for minimums. The verifier keeps its own handler, because it must not trust the producer's.

A collective lookup now also encodes the messages within a node, and each reply has an 8-byte checksum. On 4 ranks, the second independent generator's `ids` with 10 million
states takes the same operations, and its bytes differ by under 0.1%. We did not time it.
