# Following paths in few exchanges

**Problem.** The regions need one forest, and a job about four path hashes. The pointer jumping of the jumps took 35 exchanges for a forest and
100 to 150 for a hash, each step with two exchanges and a count. On 400 machines an exchange is priced at 75 ms, and a byte a state at 120 ms.
Commit b3794e29 is the last with `search/pointer_jumping.h`.

## Options

| option | verdict |
| --- | --- |
| Every link doubles in every step, at one exchange a step, as in the models | Not built. A step over all states costs as much as about nine exchanges, so the work matters more than the steps while most links are active. It also needs 22 bytes a state beside the messages. |
| Contraction to a sample, then doubling among the targets | Built. The forest of `product` takes 18 exchanges. |
| A link for each state in a path hash | Not built. Only 0.1 to 10% of the states are targets on one symbol, so the hash starts at the target nodes. |
| Cycles by a second pass, or by priorities | Twice the steps. Splitting a link at its least node needs one pass, and doubles the size of only the few links that double. Priorities remain for the steps in place. |
| One rank finishes the last 2^18 nodes | Built. By itself: 13 to 8 exchanges a hash on `product`, and 12 to 8 on the second independent generator's `ids`. It gains a forest nothing, because a 16th of the states are sampled. |
| Keeping the targets of the first lane | Built, if memory is ample. By itself: 153 to 94 ns a state for four hashes of `product`; the machine's load varied. |

A hash link carries its length, not the power of the multiplier, because lengths compress. The length has 64 bits: contraction can pass around
a short cycle many times.

Forwarded subscriptions are the one source of skew that requests lack. If all paths converge on a few states, each of 800 ranks forwards
up to 800 subscriptions for each. Hence the limit in `LinkSubscribers::limit_forwarded`. No measured input is known to reach it.

## What failed

- **Two passes in place of three for a forest with cycles.** The second pass tracked the least state and its distance. That is wrong
  if a state before the cycle is less than all on it: the link then forgets where it first passed the root. The tests found it at once.
  The three passes take 37 exchanges on the second independent generator's `ids`, against 18 without cycles.
- **Loops without branches** in the contraction, the local paths and `RootLink`: 163 against 171 ns for the regions' forest, and 348 against 312 for that
  of the search. Neighboring states have similar depths, so the branches were predictable.
- **An eighth of the sample for the in-degrees** of the search: about 40 ns less on the second independent generator's `ids`, but 11 more steps on a sharded input.

## Reachability

The order proof holds for `product` and the first independent generator's `ids`, at 4 operations, 0.01 bytes and 36 ns a state. It fails for the second independent generator's `ids`, in which 29% of the states
have no lower predecessor, and for a renumbered input (40%). With the lowest predecessor as parent, they have only 117 and 51 trees.

So the cost is that of one forest. A search on the delta rows would need the same forest, and a pass over the rows in each of its 15 or more steps. It was
estimated at 410 ns against 550, and not built. Sharing the regions' forest would save the first contraction, but the search must then follow the regions.
That is now [built](reachability.md#the-search-on-the-sweep-graph). Before, on 100 machines, the search of 500 million states of the second independent generator's `ids` took 12.4 s, 5.4 s of them for the forest.
