# A damaged follower kept a returning voter out (narrowed)

Found by a tester, which is a model. One voter of three missed 2,700 log entries, and a bit flipped in the follower's database. The voter
returned with its directory, but never started its member, and the job's requests got 503. The status advised restarting it.

**Cause.** The [check of the leader](damaged-leader-spreads-database.md) assumed a copy from a lag of 2,500 entries on. But etcd drops entries only at a snapshot,
every 10,000 entries. The rule also erred the other way: a restarted member loads no entry from before its snapshot. A test showed that such a leader
sent its damaged database, unchecked, to a voter that lagged by about 400 entries.

**Fix.** Each running voter reports its newest snapshot, and the one that it started from. A returning voter compares the databases if its log ends before the latter.
It also does so if it lags by 2,500 entries, and its log ends before the newest snapshot or the next one is due within 2,500 entries. The status names a voter that waits.

**Still open.** A voter that may need the copy still waits. Its own database predates the differing records, or may, so it cannot decide between the two.
Starting it would copy a damaged leader half of the time. Rejected without a trial: reading its database on the recovery ports, which decides only for records that
have not changed since, and needs a second etcd process. A member that has itself received a snapshot also lacks the earlier entries, which its report does not show.

**Cost.** Each report lists one directory. After a restart of the other voters, a voter with a small lag can wait where it used to take the risk.

**Tests.** In `test_damaged_leader.py`: `test_voter_that_needs_no_copy_returns_beside_a_damaged_follower` and
`test_voter_with_a_small_lag_does_not_copy_a_damaged_leader_that_has_restarted`. `test_voter_that_needs_a_copy_returns_beside_a_damaged_follower` is expected to fail.
