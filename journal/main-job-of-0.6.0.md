# The main job of 0.6.0

## Questions for real machines

1. **What uses the cores for which the last node waits?** One machine has neither the tunnel nor the host. A profile of whole machines during a job can tell, and 100 with
   5 million states each are the fewest whose routes have two hops. The same run shows whether the larger write quorums and the read-back of 0.6.0 cost time.
2. **Which changes to the engine pay where operations and bytes have their real price?** The same 100 machines, while there is time to act on the answer. Then 400, because lookups, routes and gathers on one rank follow the node count.
3. **Is the main job 1.5 times as fast as with 0.5.0?** 400 machines, 2 billion states, three inputs, both programs on the same machines. One result is also downloaded.
