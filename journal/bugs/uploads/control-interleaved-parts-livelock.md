# Uploaders whose parts interleaved overloaded etcd

Found by a tester, which is a model. 100 uploaders with 80 parts each had not finished after 240 s.

**Cause.** Each batch read all parts between the uploader's first and last, and retried at once when another had written there. Each part's
first request counted all parts.

**Fix.** A batch reads at most one stored part for each of its own, in ranges that end where the next begins, because etcd visits a whole
range whatever the limit. It guards only the gaps that it fills, pauses before a retry, and answers 429 after 30 s. Headers are checked 128
at a time, so neither `upload` nor a part's first request reads the list.

**Measured**, once each on four shared cores. The 100 uploaders ended after 36 s. Of 65,536 parts on one node, the even ones took 255 s and
the odd ones 200 s; `status` then took 10 s, because it still reads every part of an uploading job.

**Test.** `test_interleaved_uploaders_complete_a_job` checks the result, and `test_uploader_reads_only_the_neighbors_of_its_parts` the cost.
