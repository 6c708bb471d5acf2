# From 16 to 400 machines

All runs are `ids` as edge lists on virtual machines with 2 cores and 8 GiB, one run each. Most rows combine several
changes, because a run of 400 machines costs about 60 core-hours.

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
Every node watches the membership in etcd, so a registration costs a message to every node.

| failure timeout | voters | result |
| --- | --- | --- |
| 8 s | share a machine with nine other nodes | leases expired faster than nodes registered: 278 healthy |
| 20 s | the same | the job was accepted, then stalled on etcd timeouts |
| 20 s | one node per machine | 1,000 healthy; 386 s, no recovery, same digests as on 100 nodes |

The quadratic cost remains. The coordinator should relay the membership along a tree.

## Downloads
400 parallel downloads took about a minute and made leases expire, probably because each 4 MiB response began with a transaction in
etcd. A node now reuses the record of a complete job for 10 s.

To measure that change we killed and restarted all 400 nodes, and began the downloads 40 s later. None finished within 60 s.
We had already queued the release of the machines, and so lost the logs: a mistake. The suspect is etcd again, since a restart
announces 400 expiries and 400 registrations to 400 watchers. The default failure timeout, which also paces registrations,
is therefore now nodes / 50 seconds: 8 s at 400, and still 20 s at 1,000. **Neither change is confirmed on 400 machines.**
The same sequence with 150 local nodes and 4 million states worked: 35 s to restart, 2 s for 150 downloads. The start-up
scrub and the repair of the 40 machines that had been cut off are other suspects.

## Next
The owner of a block could send a change straight to the subscribers of its state, if the key carried them. A small round
would then take two exchanges instead of three, and save about 25 s on 400 machines.
