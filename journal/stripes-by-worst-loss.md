# Stripes by their worst loss

**Problem.** Stripes were dealt round-robin in the order of the zones. If many small zones alternate in the hosts file, that gives a stripe
adjacent nodes. The tolerance was then clamped to a minority of the stripe, and the parity to two thirds, so that the quorum silently fell short.

The property test has 1,313 clusters of 32 to 1,000 nodes in 1 to 33 zones, for each order of the zones. Those in which a promised loss
destroys an acknowledged write:

| zones | 0.5.0 | now |
| --- | --- | --- |
| adjacent | 0 | 0 |
| alternating | 324 | 0 |
| random | 191 | 0 |

**Options.** Only the last was built.

| option | verdict |
| --- | --- |
| Only remove the clamps | A stripe of 31 adjacent nodes among 400 survives no third with any code. |
| Deal in the order of the lines | With as many alternating zones as stripes, each stripe is one zone. |
| Rotate the first stripe from zone to zone | It fits alternating zones, but bounds nothing for random ones. |
| **Color the edges of a bipartite graph** | Each stripe gets one node of each block of lines, and one of each block of the zone order. So both a range and a zone have at most one node more than the best deal for either. |

The round-robin deal stays unless the coloring has smaller worst losses, so clusters without zones, or with adjacent ones, keep their stripes.

| stored bytes per byte of a large segment | 0.5.0 | now |
| --- | --- | --- |
| 400 nodes, no zones or three | 2.24 | 2.24 |
| 400 nodes, 31 alternating zones | 4.40 | 2.24 |
| 33 nodes, 17 alternating zones | 3.67 | 2.06 |

**The margin beside a vacant slot** was a guess about the codes of the writes. It is now a bound: a segment has the stripe's parity in some slots,
and had its quorum in slots that were not avoided. Of 390 random histories of 0.5.0, 57 reached a state with all members running and a segment
that a promised loss destroys. None does now. The repair also checks each real segment against the losses, so that
a further mistake in this model would make `fully_redundant` false.

**Released slots.** A retirement changes the promised losses, most of all from 32 members to 31, and so adds slots. Not retiring that one node
would have left the smaller growth of 36, 42 and 100 nodes. Now the last added slots are released whenever the stripe survives without them.

- Their fragments stay readable until the holders have confirmed all required ones. A simulation that ignored them lost a segment when three of seven machines were replaced at once.
- The first version waited for the confirmation of a retired node too, and so never freed anything beside a vacant slot.

**Compatibility.** The placement log has format 5. Earlier versions replay to the same holders, and one event then applies the new rules to
their stripes. A large cluster writes nothing between its upgrade and that event.
