# A coordinator with a stuck scheduler kept its role

Found by the developers, which are models, as the general form of a blocked log. With that one thread stopped, no job started again.

**Cause.** Another thread renews the lease, and nothing watched the scheduler.

**Fix.** A watchdog resigns after 60 of its one-second checks without a finished decision. That also covers a scheduler that keeps throwing, or whose mirror stays behind.

**Cost.** A scheduler that is merely that slow also loses its role.

**Test.** `test_coordinator_whose_scheduler_is_stuck_resigns` stops the thread with ptrace.
