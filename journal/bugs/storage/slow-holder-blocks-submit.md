# One slow link held up `submit` and `cluster remove` for minutes

**Found by** a tester, which is a model, in the [fix for saturated links](../etcd/slow-link-load-never-ends.md).

**How it showed.** One node of five had 2 Mbit/s. `submit` on another node took 52 s, and removing the slow one took over 120 s.

**Cause.** A call no longer timed out while its connection moved bytes. The probe of the input waited for every holder, and repair never hedged.

**Fix.** A probe of readability asks the other holders after 0.5 s, and ends once enough have answered. Repair hedges like any read, but still
waits for an overdue holder that it needs. A holder is avoided until its overdue call ends. The two commands then took 1 and 7 s.

**Tests.** `SlowLinkTest.ProbeDoesNotWaitBehindTheFragmentsOfASlowHolder` and `SlowLinkTest.RepairReadsAroundASlowHolder`.

**Cost.** None known. A survey of redundancy still waits for a slow holder, because it needs that answer.
