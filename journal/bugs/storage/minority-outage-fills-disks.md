# A short outage of a minority filled the other disks

**Found by** a tester, which is a model.

**How it showed.** Five nodes had 1.05 or 1.25 times the estimated disk space. Two were down for 35 s during a job, which then stayed
`stalled` with full disks although all nodes were healthy.

**Cause.** Admission assumed the code of the nodes that were healthy. With two of five down, each other node stores a whole copy of a segment
instead of half. The fragments of failed writes stayed until the job ended, and each retry added more.

**Fix.**

- Admission and `estimate` use the code, and the memory, of the largest tolerated outage. They also count the saves of searches and jumps.
- Mark and sweep. A segment's reference has the number of the epoch that wrote it, in bits that earlier releases left 0. The coordinator reads
  a job's records from two etcd members, lists what its checkpoints name, and sends each node the part for its stripes. A node deletes an unnamed
  segment only if no later checkpoint can name it: its epoch has ended, a later save or checkpoint is committed, or another attempt of its write
  is named. Each of these stays true, so a late message is safe. A message names the stripes that it omits, so differing placements are safe too.
- Repair leaves the space of the largest accepted job free, instead of adding the parity of an outage.

**Rejected.** A group of packs for each epoch needs no holes in files. But one committed segment keeps all else that its epoch wrote, and the list
of groups in etcd has no bound. Removing added parity after an outage would delete fragments of inputs and results, and needs slots that can leave a
stripe. It stays until its job is deleted.

**Cost.** `disk_bytes_per_node` for 2 billion `ids` states on machines of 8 GiB rose from 14.6 to 40.8 GB on 40, and from 0.9 to 2.7 GB on 400.
After `cluster recover` from an outdated voter, the checkpoint that it names may be gone, and the job then repeats a phase or more.

With a minority killed every 1.5 to 5 s, four inputs of 2 to 6 million states peaked at 0.43 to 0.63 times the new estimate.

**Tests.** `test_disk_space.py`, `garbage_test.cpp`, `DiskDemandTest`. Every simulated job of the engine's tests now runs on a store that fails
the test if the engine reads a segment that an earlier commit did not name.
