# On etcd before 3.4.17, a job of 7,000 parts could be neither uploaded nor shown

Found by a tester, which is a model. Replies exceeded the gateway's 4 MiB.

**Cause.** All parts and receipts of a job were read in one reply, and the node accepted every etcd 3.4.

**Fix.** Parts and receipts are read in pages of 128. The other reads of a prefix grow with the number of jobs, so the node also requires
3.4.17.

**Cost.** One request for each page, and no support for etcd before 3.4.17.

**Test.** `test_interleaved_uploaders_complete_a_job` reads several pages; `etcd_command_test.cpp` has the version.
