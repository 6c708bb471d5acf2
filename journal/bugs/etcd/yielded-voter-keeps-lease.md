# A voter that had yielded kept its lease, and delayed every job

Found by the fault harness: `reboot_beside_broken_link` violated the rule `stall` in 2 of 6 runs.

**Cause.** Not the wait of the rebooted voter, as we first assumed: the quorum was back after 12 s. But the voter that had
[yielded](reboot-and-broken-link.md) then reached only one member, and so could confirm no reply. A lease renewal needs no
confirmation, so the node stayed healthy, and often the coordinator, until a read had timed out. It held each request for 5 s, and could register again meanwhile.

**Fix.** A node that yields renews its lease only after a confirmed read, as one does whose read has timed out.

| version | longest standstill in seconds, one figure per run, on four shared cores |
| --- | --- |
| before | 21.2, 22.4, 24.7, 25.0, 31.5, 31.9 |
| after | 11.8, 14.2, 17.4, 17.8, 18.0, 18.8, 19.1, 19.9 |

**Rejected, without a trial.** Rejoining at once after the yield: the node learns of the smaller voter list only once it has lost its lease. A shorter
wait before the yield would stop members that merely start slowly. The slow join beside a silent voter is inside etcd, and delays no job here.

**Cost.** One more read after a yield.

**Test.** The schedule, which no longer has an excuse.
