# `chown -R` made every voter count as restored

Found by a tester, which is a model. A later restart needed all voters.

**Cause.** The seal is a file's change time, which `chown` sets.

**Fix.** A running member renews its seal if it still holds the lock on its newest log file, and that file has its last entry. A
member that stops cleanly records the end of its log and the seal's birth time, which no older copy has.

**Rejected.** The birth time alone, without a trial: `cp` onto existing files keeps it.

**Cost.** A `chown` between a crash and the next start still counts as a restore: it looks like a hot backup that was copied back
in place.

**Test.** `test_changed_permissions_are_no_restore`.
