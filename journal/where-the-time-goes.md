# Where the time goes

## Questions for real machines

1. **What do machines wait for?** With 0.4.0 they compute for a tenth of the time, and an almost empty exchange takes 100 ms where idle machines need 19. On one machine
   the nodes share cores, a disk and a loopback link, so it cannot show whether the last node is late for its processor, its host, storage or the network. 100 machines with
   the customer's share of 5 million states each are the fewest on which the routes have two hops and the tail has the same form.
2. **Which steps of the new engine cost most where messages and barriers are real?** The same 100 machines, while there is time to act on the answer.
3. **Does the new engine keep its gain on the full job?** 400 machines and 2 billion states, the engine before and after, on the same machines.
