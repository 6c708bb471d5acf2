# From 16 to 400 machines

This entry ends with release 0.1.0; [sixty-seconds.md](sixty-seconds.md) continues it.

All runs are `ids` as edge lists on virtual machines with 2 cores and 8 GiB, one run each. Most rows combine several
changes, because a run of 400 machines costs about 60 core-hours. From bbba31a on, the builds also logged each collective
operation.

| build | machines | states | total s | rounds s | verification s | MB sent per node |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 9543863: `baseline` (a951e53) plus fingerprints by region | 16 | 50M | 82.1 | 46.4 | 16.1 | 989 |
| jemalloc, a higher spreading threshold | 16 | 50M | 80.0 | 40.0 | 15.2 | 980 |
| 193f59b | 16 | 80M | 124.3 | 60.6 | 25.3 | 1,670 |
| runs of chunks, kernels, shorter ancestor replies, no BBR | 16 | 80M | 89.5 | 49.0 | 16.4 | 1,144 |
| 06519b4 | 100 | 300M | 128.0 | 81.7 | 25.7 | not kept |
| runs of chunks, larger batches, first kernels | 100 | 300M | 131.0 | 87.0 | 22.3 | 1,106 |
| no BBR, checkpoints every 1.2 s, shorter ancestor replies | 100 | 300M | 100.2 | 65.3 | 13.5 | 985 |
| 1f42060 | 400 | 2G | 458.1 | 210.4 | 73.5 | 3,445 |
| 216b684: all of the above | 400 | 2G | 271.7 | 185.8 | 29.6 | 2,138 |
| bbba31a: two-exchange rounds, faster kernels and verifier | 16 | 80M | 83.6, 76.7 | 42.0, 34.2 | 17.6, 16.5 | 1,142 |
| c61da7d: the same; a faulty machine cost about 45 s | 400 | 2G | 269.2 | 159.2 | 30.3 | 2,181 |
| 0489ca1 with fan-out 20: reserved voter threads, allocator fix, log within the exchanges | 400 | 2G | 204.7 | 148.3 | 23.9 | 2,078 |
| 1d1e181: the same | 16 | 80M | 61.2, 61.9 | 28.1, 28.4 | 9.7, 9.9 | 1,103 |
| 1d1e181 | 100 | 300M | 85.2 | 57.0 | 11.9 | 962 |

The first row by phase, in seconds and MB sent per node: upload 6.8; load 1.3, 0.1; reachability 0.8, 0.3; index 4.5, 2;
rounds 46.4, 608; output 6.3, 184; verification 16.1, 194. The stored input had 946 MB.

In the first 400-machine run, two machines lost their links during the upload. That cost about 95 s there and two
recoveries in the load, so the like-for-like gain is from about 335 s.

## Where the time goes
We logged every collective operation of every rank. In the first 400-machine run a rank computed for 44 s on average. But the
sum over all operations of the *slowest* rank's time was 208 s, because other tenants take the cores for a moment here and there.
Leaving out the 12 worst machines would only have lowered that to 169 s, and leaving out the etcd voters to 202 s. So
processor time counts about fourfold, and we were wrong to expect that bytes would dominate.

## What worked
- **Runs of chunks.** Distinct targets per state of the 2-billion-state automaton: 5.0 in one chunk, 3.1 in 4 consecutive ones,
  2.4 in 16 and 2.3 in 64. With runs of 8, the records of all rounds fell from 892 to 613 MB a rank on 100 machines.
- **No BBR for collective operations.** On 100 machines a fifth of the small exchanges took about 52 or 95 ms instead of 12.
  That is one or two delayed acknowledgments. Our explanation is BBR's periodic window of four packets. With Reno and the
  longer checkpoint interval, the rounds fell from 87 to 65 s; we did not separate the two.
- **jemalloc with huge pages.** Zeroing fresh pages was the largest item in the profile, 6.7% of all samples, because these
  machines return freed memory to the host within 2 s. With the spreading threshold, the job after upload fell from 76 to 67 s.
- **Shorter ancestor replies** cut verification from 243 to 125 MB a node on 100 machines; see `verification.md`.

## What did not
- **Spinning** was our first suspect for the slow exchanges. Turning it off changed nothing: 13 to 14 ms with, 14 to 24
  without. That benchmark ran for 3 s a case, too short to show the BBR effect, and CUBIC looked no better in it.
- **Exact combining of keys** before sending would remove only 7% of them (8.0 to 7.5 a state).

## 1,000 nodes
Every node watched the membership in etcd, so a registration cost a message to every node.

| failure timeout | voters | result |
| --- | --- | --- |
| 8 s | share a machine with nine other nodes | leases expired faster than nodes registered: 278 healthy |
| 20 s | the same | the job was accepted, then stalled on etcd timeouts |
| 20 s | one node per machine | 1,000 healthy; 386 s, no recovery, same digests as on 100 nodes |

`control-plane.md` describes how the quadratic cost was removed.

## Downloads
400 parallel downloads took about a minute and made leases expire, probably because each 4 MiB response began with a transaction in
etcd. A node now reuses the record of a complete job for 10 s.

To measure that change we killed and restarted all 400 nodes, and began the downloads 40 s later. None finished within 60 s.
We had already queued the release of the machines, and so lost the logs: a mistake. The suspect is etcd again, since a restart
announces 400 expiries and 400 registrations to 400 watchers. The default failure timeout, which also paces registrations,
is therefore now nodes / 50 seconds: 8 s at 400, and still 20 s at 1,000. **Neither change is confirmed on 400 machines.**
The same sequence with 150 local nodes and 4 million states worked: 35 s to restart, 2 s for 150 downloads. The start-up
scrub and the repair of the 40 machines that had been cut off are other suspects.

`control-plane.md` has the sequel: the stall is gone.

## Stragglers
The trace of c61da7d had a mean rank time of 43 s, and a sum of slowest ranks of 132 s.

- **The etcd leader** was the slowest machine for 41 of those seconds; 400 clients were also waiting for the job. Without the voters
  and the coordinator the sum would have been 117 s, so they now compute with one thread less. In the next run it was 90 s, with the
  faster kernels included.
- **One machine was faulty before the job began**, as one or two had been in earlier runs on 400. It retransmitted 18% of its
  packets while idle, and the others at most 0.9%. Its upload took 33 s against a median of 7, and the first epoch needed 22 s to
  exclude it. The scheduler now leaves out a node with stalled connection attempts. On 51 machines with one cut off from 16 others,
  the job started on 50 and had no recovery. The last 400 machines had no faulty one.

Three clusters of 16 machines each ran these variants in turn. Seconds after acceptance:

| variant | runs | verdict |
| --- | --- | --- |
| 930f4a7 | 65.9, 60.0, 62.1 | |
| the first arena keeps large freed ranges (5030b71) | 60.3, 55.4, 59.6, 56.0, 59.3, 54.6 | kept: 8% |
| also, the I/O thread never spins | 60.0, 66.5, 60.7, 61.0, 62.1, 59.2 | 7% worse; we had expected it to give the ranks processor time |
| instead, freed memory is never returned | 57.7, 53.5, 55.2 | within the noise, and an idle node would keep gigabytes |

## Why growth from 16 to 400 machines is 3.3 times, not 2.5
It was 3.0 before. Faster kernels helped 16 machines more, because half of the time on 400 is in 547 small rounds. Their 1,190
exchanges averaged 81 ms, against 19 to 26 ms on idle machines; at that speed the job would take about 140 s, or 2.3 times.

Rounds 300 to 596 took 39 s in the last run and 23 s in the one before, on other machines and with equal bytes. The waits came in
steps of about 40 ms, like delayed acknowledgments, without retransmissions and with no single late machine. Narrow rounds on the
same machines took 34 ms directly after that job and 26 ms four minutes later. **We did not find the cause, and cannot exclude
our own changes.** The machine budget had run out.

## The local main job against `baseline`
`bench/main_job.py --seed 11`, three alternating runs: 7.26, 8.16 and 8.69 s for `baseline`, and 5.64, 5.96 and 9.01 s for 1d1e181. In
the last run the virtual cores waited 46 s for the host. A node sends 246 MB instead of 299. The download afterwards took 1.6 to 3.2 s
instead of 1.5 to 1.6 s. With three nodes, both downloaded 1.26 GB in a median of 0.70 s. On another, busier machine, 14 such
downloads took 1.2 to 1.9 s.

## Next
- Time each link of the routed exchange, and route around slow ones.
- Move the last hundreds of rounds, which touch few states, to fewer nodes.
- About 70 small rounds still need a third exchange.

## Mistakes in measuring
- A run above 2^31 states was refused for lack of disk, and our script retried in silence for five minutes.
- The first pair of `layered` jobs on the last 400 machines hit our own time limits and was cancelled, so the 34 and 131 ms in the
  docs come from unverified jobs.
- In one run the partition of 40 machines came after the job had ended. It is the row with only the coordinator killed.

## Results of release 0.1.0
Single runs, except where a range is given.

| input | states | machines | seconds | MB sent per node after upload: mean, busiest | peak MB per node: mean, largest |
| --- | ---: | ---: | ---: | --- | --- |
| `ids`, 1.5 TB | 2 billion | 400 | **205** | 2,078, 2,289 | 1,582, 1,753 |
| the same, coordinator killed | 2 billion | 400 | 212 | 2,136, 2,360 | 1,596, 1,743 |
| the same, and later 40 machines cut off | 2 billion | 400 | 234 | 2,280, 2,566 | 1,595, 1,720 |
| `ids` | 80 million | 16 | 61 | 1,103, 1,134 | 1,497, 1,528 |
| the same, one node killed | 80 million | 16 | 74 | 1,190, 1,217 | 1,632, 1,684 |
| the same, one node paused | 80 million | 16 | 74 | 1,220, 1,249 | 1,673, 1,722 |
| `ids` | 300 million | 100 | 85 | 962, 1,077 | 953, 1,068 |
| the same on 1,000 nodes | 300 million | 100 | 324 | 255, 332 | 193, 314 |
| `sink` | 300 million | 100 | 176 | 2,700, 2,726 | 1,771, 1,854 |
| `random` | 300 million | 100 | 259 | 5,127, 5,180 | 1,904, 1,945 |
| `ids --symbols 4`, as tables | 2.25 billion | 42 of 8 cores | 225 | 13,143, 13,340 | 9,064, 9,278 |

| input | cluster | result |
| --- | --- | --- |
| `counter`, 50 million states, depth 10 / 50,000 | 16 machines | 34 / 21 s |
| `literal`, 50 million states, depth 10 / 50,000 | 16 machines | 57 / 24 s |
| `random` / `cycle`, 10 million states | 8 nodes on 32 cores | 15.5 (15.4-18.1) / 3.5 (3.5-3.6) s |
| `layered --states 400000 --depth 50000` | 8 nodes on 32 cores | 0.28 (0.26-0.44) ms a round, all phases |
| the same with `--jumps off` | 8 nodes on 32 cores | 0.30 (0.25-1.10) ms |
| `layered --states 8000 --depth 1000` | 400 machines | 26 ms a round, reachability included |
| `layered --states 500000 --depth 100 --symbols 80`: 5,000 changes a round | 400 machines | 37 ms a round, reachability included |

Directly after the 2-billion-state job, the last two rows took 34 and 131 ms a round, in jobs that were not run to their end.
