# Three nodes stalled after a reboot and a broken link

Found by a tester, which is a model. The rebooted voter reached both others, which did not reach each other.

**Cause.** It waited for the two more complete logs to form a quorum.

**Fix.** After 10 s it asks the running voters with the least complete logs to stop, until it is among the first quorum. The most
complete log stays in that quorum. A stopped voter durably counts as rebooted, so it passes the gate before it runs beside the
newcomer, and it stays stopped for 5 s after it last reported that it yields.

**Cost.** The script's job completed after 19 s, in one run. As everywhere in the gate, a node that is paused between its decision
and its start acts on old reports.

**Test.** The schedule `reboot_beside_broken_link`, and `StartGateTest.NoQuorumLacksAnAcknowledgedWriteAfterVotersYield`.
