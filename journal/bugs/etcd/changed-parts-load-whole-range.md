# etcd loads all parts of a job to find the changed ones

Suspected by a reviewer, which is a model: `min_mod_revision` filters a range only after etcd has loaded it, and publications of an uploading job use it.

**Measured** on one node with etcd 3.4.23, on four overloaded cores, with parts that cannot be merged. Times are medians of seven calls, each with its own TLS handshake.

| parts | the filtered range | a count of the range | `status` of another job | `status` of that job |
| --- | --- | --- | --- | --- |
| 1,000 | 15 ms | 15 ms | 33 ms | 0.16 s |
| 8,000 | 27 ms | 16 ms | 29 ms | 0.65 s |
| 32,000 | 54 ms | 11 ms | 32 ms | 2.5 s |
| 65,000 | 144 ms | 26 ms | 38 ms | 5.4 s |

So near the limit of 65,536 parts, such a publication takes about 0.12 s longer for each of the two members that it reads, and requests for other jobs wait that long
during the upload. It was left: it costs only time, and a log of the changed keys would be a new stored format. The range is a small part of that job's `status`.
