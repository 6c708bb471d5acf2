# A test depended on the free space of its machine

**Symptom.** `test_long_outage_of_a_zone_on_half_full_disks` timed out at the very end of a CI run. The slots had moved, but no substitute logged a repair.

**Cause.** Only the first six nodes had file systems of their own. The substitutes used the machine's disk, and a substitute keeps a quarter of its disk free.
Each run of the Python tests left 20 GB, pytest keeps three runs, and 26 of 97 GB were free afterwards. The product behaved as documented.
With the temporary directory on a file system that is 76% full, the test shows the same logs.

**Fix.** All nine nodes have their own file systems, and the test passes in that directory. Its assertions, limits and workload are unchanged.
The storage unit tests start without the free share, and a Python test that passes deletes its files.
