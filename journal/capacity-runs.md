# The capacity of real machines

## Questions

1. **Do 2 billion states fit 16 machines of 8 GiB, in 20 minutes?** A node then has 125 million states, and its scratch files exceed its page cache.
   One machine with 125 GB of memory shows neither, and its disk cannot hold all 16 nodes.
2. **Does a job of over 2^32 states give the known size, in a scattered numbering and with a lost machine?** It needs about 380 GB of memory. The cluster is the
   smallest that admission accepts for an alphabet of 4 symbols.
