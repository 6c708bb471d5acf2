# A repeated upload replaced lost parts, but not lost tables

Found by a tester, which is a model. After the loss of its fragments, a job took the repeated `upload` and `submit`, computed all rounds, and stalled for good.

**Cause.** Client and node skipped the names and tables whenever the job had their hash, and the seal probed only the parts.

**Fix.** The check of an upload reports unreadable names and tables, and storing them again replaces the segment. The seal probes it, and so does the last request of an upload wherever it probes the parts: above 31 nodes, or after a removal.

**Cost.** For a job with names or tables, one more etcd read and one probe in each check and in the seal. Not timed. A client of 0.5.0 does not replace them, but its `submit` is refused.

**Test.** `test_repeated_upload_replaces_lost_tables`. The probe above 31 nodes has no test with tables.
