# Codes for any minority

**Problem.** From 11 nodes, a write waited only for the fragments that survive an adjacent third. With 31 nodes, 12 chosen machines could destroy an
acknowledged segment, and on 400 an adjacent half of a stripe's 31 holders was one more than the 15 parity fragments that repair restores.

**Decision.** Up to 31 nodes, the quorum is the data fragments plus a minority of all members. Data fragments are at most 45% of a stripe, so that
a write still leaves out its slowest one or two holders. Larger clusters keep their quorum, and repair restores enough parity for any adjacent minority.

| option | 31 nodes, 10 down: data + parity | further losses survived | verdict |
| --- | --- | --- | --- |
| before | 6 + 15 | 11 | |
| a minority of the usable holders | 9 + 12 | 11 | A hedged write counts slow holders as unusable, and would then survive less than a minority of a healthy cluster. |
| **a minority of all members** | 5 + 16 | 15 | The rule that clusters of up to 10 had already. It needs a sixth more space than before during that outage. |

A removal while other nodes are down adapts the stripes by the earlier, smaller losses. With 14 of 31 down, two nodes would otherwise each hold 7 fragments of every segment.

**Cost.** `storage_benchmark 31` sends 2.24 bytes for each byte written, where it sent 1.97. The codes of 16 and of 400 nodes are unchanged, but 16 nodes wait for 15 fragments in place of 14.

The cost to the main job was not measured by itself.

Above 31 nodes, a chosen minority can still destroy a stripe. [Wide copies](wide-copies.md) came later.
