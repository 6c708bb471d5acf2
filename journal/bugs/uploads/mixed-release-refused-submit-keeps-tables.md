# With a client or a cluster of 0.5.0, a refused submit kept its tables

Found by a tester, which is a model. A later `submit --job-id` without tables sealed the job with the stale byte classes.

**Cause.** Only a current client tells a current node that its parts belong to a submission.

**Fix.** The client refuses such a command on an older cluster, unless it can tell that the cluster accepts it, or that a later submission must name the tables.
A node cannot tell the `submit` of an older client from its `upload`, so it cannot drop the tables: that could lose those of an upload. Once a submission that names them is refused, the next one must name them too.
The mark of a different input would have done that as well, but it locks out the older client.

**Cost.** On an older cluster, a `submit` with some parts, new tables and the right digest exits with 2 too.

**Test.** `test_cluster_of_release_0_5_0_gets_no_tables_of_a_submit_that_it_may_refuse`, `test_tables_of_a_refused_submit_of_release_0_5_0_must_be_named`, `test_tables_of_an_upload_of_release_0_5_0_need_not_be_named`.
