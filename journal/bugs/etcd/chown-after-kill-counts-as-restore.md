# `chown -R` after a crash makes a voter count as restored (open)

Found by a tester, which is a model. Two of three voters did not resume. The same follows a stop by 0.3.0.

**Cause.** Only a clean stop records the end of the log. Without that, changed times look like a hot backup that was copied back
in place.

**Not fixed.** Trusting the seal's birth time would miss such a backup, and could lose jobs. Renewing the seal continuously would
only narrow that window. Neither was built. The installation recipe no longer uses `chown`, and the cluster resumes when all
voters run.

The record store had no such evidence even after a clean stop. That showed only once `cluster wait` implied admission. A stop now creates a second file, which the next start deletes, and records
its birth time with the digest of the records. The first marker's birth time would not do: a backup of `data` and `run` that is copied back in place keeps it.

**Cost.** None, since there is no fix.

**Test.** `test_changed_permissions_after_a_crash_are_no_restore`, which is expected to fail.
