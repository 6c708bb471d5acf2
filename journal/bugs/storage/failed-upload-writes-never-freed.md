# The failed writes of an upload were never freed

**Found by** a tester, which is a model.

**How it showed.** Two of three disks were full during the upload of 36 MB. The retries left 77 to 87 MiB on the third, and the repair copied them
to the others once those had space. The repeated `submit` did not fit.

**Cause.** Each retry is a new segment, whose copy the third node accepts. The collector leaves input alone, because no single record names all of it
while an upload runs.

**Fix.** Create less garbage. The writer remembers the holders whose last call failed for a full disk. If an input segment cannot reach a quorum
without them, only they are sent their copies, every 250 ms. The first that accepts one counts as working again, and the write goes on as usual.
In the tester's script, 29 MiB remain after the failed `submit` and 36 MiB after the repair, and the repeated `submit` completes.

**Not fixed.** The writes that were under way before the first refusal stay until `delete`. So do the retries if other faults prevent the quorum.
These were considered, and not built:

- Deleting failed writes. The attempts of a write can share their reference with the acknowledged one, and a wrong deletion loses input.
- Treating every failed call like a full disk. After each cut link, the writer would start with full copies on whole stripes.

**Test.** `ReadWriteTest.RepeatedInputWriteStoresNothingUntilFullMajorityHasSpace`, which also expects the remaining failure.

**Cost.** The first input segments after disks are freed may be replicated instead of coded. The writer recognizes the refusal by its text, which keeps the protocol.
