# A wrong wall clock on the coordinator deleted every upload

Found by a tester, which is a model. With a clock 25 hours ahead, acknowledged parts were gone after 2 s.

**Cause.** Expiry compared the wall clocks of two machines.

**Fix.** The coordinator measures on its monotonic clock how long the revision of the activity key stays the same. It saves that time 64
times in an expiry period, so that changes of the coordinator do not keep an upload for ever.

**Cost.** Time without a coordinator can go uncounted, so an upload may stay longer.

**Test.** `test_clock_step_expires_no_upload`.
