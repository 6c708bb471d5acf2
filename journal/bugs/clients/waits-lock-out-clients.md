# Many `wait` commands locked other clients out of a small node

Found by a tester, which is a model, in the fix of journal/bugs/clients/idle-connections-fail-job.md. Beside 150 waits on 128 MiB, `status` exited with 1.

**Cause.** A client that repeats long polls is almost never idle, so its session was never evicted.

**Fix.** Long polls wait on at most half of the sessions. Further ones are answered at once, and `wait` then pauses for a second, during which its
session can be evicted.

**Cost.** A `wait` beyond that limit sees a change up to a second later.

**Test.** `test_long_polls_leave_sessions_for_other_clients`.
