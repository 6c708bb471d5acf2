# The metadata store

Job records, checkpoint references, membership and the coordinator's fence need consensus. They are small, and must
survive any minority of up to ten nodes, a tenth of 400, and one zone in three.

Measurements here are from one 32-core machine over loopback, with etcd 3.4.23, while other work kept the load average
between 60 and 130. Times are therefore pessimistic for CPU and optimistic for the network. The nodes ran only the
transport and `Membership`. Figures for 30 nodes and more are single runs.

## Which store

| Option | Verdict |
| --- | --- |
| Our own Raft | Rejected without a trial: the hardest code in the product, and not its purpose. |
| Debian's libraft 0.15 | Rejected without a trial: unmaintained, and older than fixes to its commit rule. |
| etcd through gRPC | Not built. Debian has no C++ client, and generated stubs add three dependencies. |
| etcd through its JSON gateway and libcurl | Chosen. Its cost is CPU on the voters: about 0.1 ms for each event sent to a watcher. |

All nodes of a cluster of up to nine vote. Leases and watches only reduce latency; safety rests on transactions that
compare the coordinator key's creation revision.

## A voter that forgets

C is down, A and B acknowledge a write, all stop, and B returns with an empty or old disk. B and C then form a quorum
without the write, and fencing tokens repeat. If B's copy dates from the moment C stopped, nothing on B's or C's
disk tells this history from one without the write. So B must wait for A, or have evidence that its disk is no copy.

| Option | Problem |
| --- | --- |
| Nodes remember the highest revision | Detects the loss, and only until new writes pass it. Kept as a second line of defence. |
| A voter always rejoins as a new member | Needs a quorum, so a full shutdown never ends. Used whenever a quorum exists. |
| A majority witnesses each write outside etcd | A second synced round trip for each commit, and B's witness rolls back with its disk. Not built. |
| Every restart waits for more than a quorum | With one of three nodes down, a plain process restart would stall the cluster. |
| Local evidence first, then a comparison of Raft logs | Chosen. Commits pay nothing. |

The evidence is a file's inode number and change time, which a copy cannot reproduce, stored outside the data directory
with the kernel's boot ID (`disk_seal.h`). Without it, the voter compares the end of its write-ahead log with those of its
peers (`start_gate.h`). Starting only the voters with the longest log deadlocks when one voter alone has an uncommitted
entry. Starting exactly a quorum, longest logs first, does not: that quorum needs the vote of a holder of every write.

Wrong guesses:

- A one-time bootstrap marker seemed enough to tell a first start from an empty disk. Reinstalling a machine restores
  the marker, so the first start needs an answer from every initial voter instead.
- The first gate trusted every rebooted peer. A randomized model test failed at seed 918, with five voters running that
  all lacked the write. The gate now allows for one undetected rollback on any voter; 20,000 seeds pass.
- A peer that named a leader was taken as proof of a quorum. A learner never campaigns, so it names a dead leader for ever,
  and rebooted voters waited to rejoin a quorum that needed them. The fault harness found it; a peer must now also be a
  voter whose lease renewals succeed.
- A node whose seeds were all removed before its first start never found the cluster. The coordinator now sends the voter
  list to nodes that are down or not started yet.

A campaign with SIGKILL, continuous writers, and a minority of emptied or rolled-back directories in each of 96 rounds, half
of them full shutdowns, on 3 to 10 nodes, lost none of 77,007 acknowledged writes. It also showed that a learner can
take 7 s to serve its first client. Promoting it once its log exists cut the slowest recovery on one schedule from 28 s to 6 s.

### A reboot and a broken link
Of three voters, B reboots while the link between A and C is broken. The cluster stalls until the link returns, which the
[audit](audits/promise-audit-0.1.0.md#findings) counts as a missed promise. None of these remedies was built or measured:

| option | objection |
| --- | --- |
| B copies the most complete log | It must rewrite the member ID and the checksums in etcd's own files. |
| B relays Raft traffic between A and C | All Raft traffic would pass through the node processes, so a paused node would also lose its vote. |
| B starts with only the most complete peer allowed | Safety would rest on etcd checking peer names on outgoing connections too, which we did not verify. |
| The less complete of A and C stops until B has caught up | It needs a new proof for the start gate, and does not help once B's former member is removed. |

We left the stall: it needs two faults at once, loses nothing, and ends by itself.

## Failure detection

A node renews a 4 s lease every second. A 3 s lease would leave one retry instead of two, and a false exclusion costs
more than the second saved. Five nodes with two threads each, confined to two cores, completed a job without an expiry.

A new etcd leader extends all leases, so the death of the leader's own node would take about 7 s to notice. The new leader
therefore probes its predecessor and revokes its lease. Seconds until all survivors of five nodes see a new coordinator,
range of eight runs:

| The coordinator's machine | is an etcd follower | is etcd's leader |
| --- | --- | --- |
| killed | 3.5 to 4.3 | 1.2 to 1.8 |
| silent (SIGSTOP) | 3.6 to 4.3 | 2.6 to 3.5 |

Other nodes that fail together with the leader still get the extension. Heartbeats between neighbours would avoid it and
unload the voters, but need a second failure detector; they were not built.

## Scale

Every node mirrors the membership, so N registrations cost 2 N² events. Load and free disk change too often for that, and
go to keys that nobody watches.

| Design | 400 nodes: start | 10% stop, with leader and coordinator | 1,000 nodes: start | 10% stop |
| --- | --- | --- | --- | --- |
| Poll during bursts; reload after deletions | 5.4 s | 12.3 s, one false expiry | not run | not run |
| Pause the watch during bursts, then resume it | 6.0 s | 8.5 s | collapse: 195 registrations in 120 s | |
| Also: large reads wait, watches move only to a member that has answered, nodes register in turns (16 ms at 1,000) | not run | not run | 49 s, 226 timeouts | 16.9 s |
| The same with turns twice as long (chosen) | 9.9 s | 8.3 s | 67 s | 15.7 s |

The collapse fed itself: a read that timed out was repeated on the next member, and each change of member restarted every
watch with another read. The three remedies were measured only together. The longer turns rest on a calculation: each
voter spends about 25 core-seconds on a start of 1,000 nodes, which the shorter turns would ask of a two-core machine
within 16 s. At 1,000 nodes the lease is 8 s.

On 400 real two-core machines, with turns of 16 ms, 305 leases expired, all but one within 22 s of the first
registration. We suspected the uploads, but they began later; and a voter with broken links, but a renewal leaves a silent
member after a quarter of the lease, and all nine voters logged abandoned requests. The likely cause is the 25,000 watch
messages a second, at about 0.5 ms of processor time each. A turn is now at least 32 ms; that change is not measured on
real machines.

| Idle nodes | Cores per follower | Cores of the leader | Memory per voter |
| --- | --- | --- | --- |
| 30 | 0.04 to 0.05 | 0.07 | 80 MiB |
| 400 | 0.11 to 0.16 | 0.25 | 120 MiB |
| 1,000 | 0.14 to 0.18 | 0.24 | 160 MiB |

That is too much for a worker that paces a round on two cores, so the view marks the voters for the scheduler, and the
election prefers other nodes.

The watches in these tables were later replaced by a relay; see `control-plane.md`. The load keys were removed too; see
`overload.md`.

## A damaged database
The audit flipped one bit in the database file of one of three voters. After a rolling restart, every node had deleted a
complete job's result: etcd's file has no checksums, and garbage collection trusted one member.

| option | verdict |
| --- | --- |
| etcd's `--experimental-initial-corrupt-check` | Rejected without a trial. A healthy member that starts beside a damaged one exits too, and our supervisor would then erase the healthy one. |
| a checksum of key and value in every value | Kept. It turns a wrong answer into an error, but cannot show a key that has left its prefix, or a changed revision. |
| two members must agree before data is deleted | Kept. It doubles the reads of garbage collection, to 20 a second. |
| each voter compares all its entries with the others | Failed. With the 146,000 part records of 365 jobs the read timed out and was repeated, and idle members used 1.3 to 1.9 cores. |
| the same for job, progress, node and placement records | Kept, at each start and once a minute. A member that differs from two others is replaced. |

Between a damaged member's start and its first comparison, a client can still be told that a job does not exist.

## A member that hangs
A node renews its lease through any member, so a paused etcd beside a live node lost a vote without anybody noticing. The node now
restarts its member after five unanswered checks with growing timeouts, about 20 s. It counts checks instead of time, because the whole machine may have been
paused. No other limit was tried. At first it acted only while it reached a quorum, which the hang itself can prevent.
