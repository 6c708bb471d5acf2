# One node refused a job that needs a quarter of its disk

Found by a tester, which is a model. `submit` demanded 1.59 GB for a job whose peak was 290 MiB.

**Cause.** `kMinExpansion` multiplied the estimate by 2.5 even where there is no parity.

**Fix.** A node's share is at most one whole copy, as it already was on three nodes. For 2 billion states of `ids` on one node, the estimate falls from 953 to
508 GiB. It still covers a renumbering that may not happen.

**Cost.** One or two nodes lose a margin that larger clusters never had. With the least memory and exactly the estimated disk for fragments and scratch files,
each of these jobs completed on one node:

| input | peak, of the estimate |
| --- | ---: |
| 4.2 million states on an [ordered copy](ordered-copy-exceeds-estimate.md) | 69% |
| `random`, 1 million states | 38% |
| `layered`, 2 million, `hashed` | 35% |
| `ids`, 1.5 million | 31% |
| `ids`, 4.3 million, `sharded` | 20% |

**Test.** `test_one_node_needs_no_more_disk_than_each_of_three_copies`.
