# Speed on one machine

## The allocator returned memory that it was told to keep
`strace` showed `MADV_DONTNEED` on every free range of 8 MiB, despite `oversize_threshold:0`: jemalloc 5.3 does not apply
that option to arena 0, the only arena of a node. Setting it by `mallctl`, and letting small allocations split large free
ranges, changed one of three nodes in a job of 12 million `ids` states as follows (single runs):

| | huge page faults | small page faults | zeroed, GB | peak, GB |
| --- | ---: | ---: | ---: | ---: |
| before | 2,515 | 145,871 | 5.87 | 1.13 |
| after | 549 | 132 | 1.15 | 1.19 |
