# Epochs, commits and fault detection

All times are single runs on one 32-core machine at a load average of 60 to 160, with a network namespace and
one thread per node. Options marked *estimated* were rejected by arithmetic and not built.

## One fence
The problem: a paused worker or coordinator wakes after its successor has committed, and an etcd write that
timed out can be applied at any later time.

The epoch's participants are a field of the job record, and the epoch ID is that record's `mod_revision`. A new
epoch, a cancellation and a deletion therefore fence the old writer by the same comparison, in `update_job`.
That is not enough within an epoch: a late commit of round 10 could overwrite round 12. So each write also
compares the revision of the progress record.

Progress has a key of its own. All nodes watch the job records, and two commits a second to 1,000 watchers would
be 2,000 messages a second from etcd (*estimated*). A status request reads both keys through the Raft log. We
considered answering `stalled` from a cache when there is no quorum, but a node in a minority could then take
back a `complete` that the majority has reported.

A wrong first design: garbage collection took the set of live jobs from the watched copy. etcd 3.4 can drop
watch events, and a dropped creation would have deleted a job's input. It now uses a range read.

## Uploads write little to etcd
A record per segment is 80,000 writes in about a minute for 400 uploaders (*estimated*). Instead the client
carries receipts and hands them in once per part. Nodes save receipts in batches only for resumption.

Known limit: two parts that overlap but start at different states, finished at the same moment, are both
recorded. `submit` then names the overlap, and the job must be deleted. Preventing it needs a key on which all
uploaders contend.

## Writes in a new cluster
One kill test stalled for good: a segment of a three-node cluster existed on node 0 only. Storage takes its
members from the nodes that have registered, and it wrote with whichever placement it had loaded, even one
with fewer nodes. Now it gets no members until as many nodes as the initial voters have registered, and a write
waits while the placement is narrower than the healthy members allow.

## Checkpoint size
A checkpoint lists every input and log segment. With 80,000 input segments and 800 ranks it has 3.9 MB. Erasure
coded every 0.7 s, that is a quarter of the bandwidth of the node of rank 0. With content-defined slices that
refer to earlier segments, four successive commits stored 55, 80, 89 and 80 kB. Leaving out only the input would
not have bounded the log and the output lists.

## Who is faulty
| symptom | rejected rule | rule in use | seconds to the new epoch |
| --- | --- | --- | --- |
| dead process | wait for the lease: about 4 s | two refused polls | 0.2 |
| silence | the lease alone: etcd can revoke all leases of healthy nodes | lease expired and a poll unanswered | 3.7 to 5.1 |
| many nodes at once | a recovery per expired lease | probe all participants before each epoch | 4.2 to 5.2; the trigger named 2 of 6 cut-off nodes, and the probe found the other 4 |
| broken link | a timeout on operations, which a long computation also exceeds | sent, and the idle receiver got no byte for 8 s | 11.4 |
| slow processor | the node that others wait for, which skew also causes | gaps of a 10 ms timer, against the median | 8.5 at 90 of 100 ms stopped |
| slow network | the same | awaited, and under a quarter of the peers' peak CPU and traffic; or 10 times their round trip | 18.6 at 20 Mbit/s |

Three first attempts failed:
- The round-trip rule used the latest ping. At 10% packet loss most pings arrive on time, so a job ran 50 times
  slower and nobody was excluded. With a moving average and a floor of 20 ms, a lossy coordinator still added 28
  to 61 s (8 runs); with a floor of 10 ms it added 8.3 to 14.3 s (4 runs). A delayed node added 11.5 and 11.7 s.
- For a broken link we excluded the end with more broken links. A stalled tree operation reveals only one link,
  so with one node cut off from three, a healthy node went first: two recoveries and 17.6 s to the next commit.
  Now both ends ping all participants and the smaller side goes: one recovery and 12.2 s, and 13.9 s for a cut
  between 5 and 10 nodes. A single broken link pays for that, with 12.2 s instead of 9.4 s.
- A node stopped for 3 s in every 6 s kept its lease, looked slow only half of the time, and was still
  halving the job's speed after 90 s. Outages now add up, and it is excluded after 27 s.

The worker-count thresholds are *estimated* from the cost of a round on real machines, not measured.
A round costs about 25 ms on 16 machines, 45 ms on 100 and 110 ms on 400, and a machine refines about 50,000 `ids`
states a second. With 600 rounds, S states on n machines take S / (50,000 n) + 0.13 n + 13 seconds, which is least
at 123 machines for 1e8 states and 552 for 2e9; hence the square-root limit. Clusters of 200 nodes or more used to
keep the voters and the coordinator out of jobs. Now they are only chosen last: that adds 2.5% of the cores of 400
machines, but etcd takes up to an eighth of a voter's. The two were not compared on real machines.

## A coordinator that resigned
The successor of a coordinator that reached few nodes gave it work, and needed 12 s and a recovery to exclude it, again for each job
with `--workers`. The node now declines work in its probe replies for the minute of its resignation. The gain was not measured by itself.
It also [leaves the running epoch](bugs/jobs/resigned-coordinator-stays-in-epoch.md).

## Detection times before the relay
| fault | detected by | seconds until the next commit |
| --- | --- | --- |
| worker killed | refused connection | 1.0 |
| coordinator killed | its lease | 4.6 |
| all nodes killed and restarted | their restart | 1.8 to 2.0 |
| worker paused; cut off | its lease and a missed poll | 4.4; 5.1 |
| coordinator paused; cut off | its lease | 6.8; 6.2 |
| 6 or 7 of 30 nodes killed or cut off | as above, in one recovery | 5.1 to 6.1 |
| one-way break, coordinator to worker | 8 s without an answer | 9.1 |
| one-way break between two workers; between 5 and 10 of 24 | a message missing for 8 s; the smaller side is excluded | 12.2; 13.9 |
| worker stopped for 90% of the time; coordinator | its own measurement, against the median | 9.4; 16.1 |
| worker stopped for 3 s in every 6 s | 10 s of outages | 28.2, at half speed meanwhile |

Each figure is a single run on 5 nodes, unless stated, of one thread each. They ran in network namespaces on one
overloaded 32-core machine, on a chain of a million states with `--jumps off`. A large job also needs the time
to load the lost shards and replay its log.

## Not waiting for leases
On 400 nodes a lease lasts 8 s, which was most of the cost of a killed coordinator. The figures are seconds from the fault until
rounds run again, on 40 local nodes with that lease and a small job, in single runs at a load average of 50 to 160.

| fault | before | after | change |
| --- | ---: | ---: | --- |
| coordinator killed | 8.2 | 1.9 | Three nodes ping it, and end its term after three refusals. Its successor polls it first. |
| 30% paused | 10.9 | 4.6 | Many silent workers are one fault after 3 s, and are marked down, so that storage avoids them too. |
| 30% paused, with the coordinator | 7.7 | 8.8 | none; the difference is the time left on the leases |

A silent coordinator still costs its lease. Deposing it for silence would let one broken link depose a healthy coordinator, and its
successor would need another 3 s to find the other silent nodes. None of this shortens loading the lost shards, and after losing 30% of
the nodes the rest of the job takes 43% longer.
