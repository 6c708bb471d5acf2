# A rolling reboot copied damaged symbol names to every voter

Found by a tester, which is a model. One bit of a job's symbol names flipped in the database of etcd's leader. After the other voters had rebooted in turn, `download` failed on every node.

**Cause.** Each [copied the leader's database](damaged-leader-spreads-database.md). Neither the scrub nor the check before a copy read `job/symbols/`.

**Fix.** The check reads that prefix in pages, from the leader and a follower. A leader with a wrong checksum or fewer records hands over.

**Rejected, without a trial.** Adding the prefix to the scrub: up to 768 KiB a job, from three members, each minute. `maintenance/hashkv` covers all keys, but
does not say which member is damaged, and no scrub would then end the wait.

**Cost.** A join reads all symbol names of two members, twice after a reboot. The second read comes after the old member's removal: with 77 MB of names, a tester measured 3.8 s with two voters instead of 0.2 s.
The member with the damaged names is replaced only at its next reboot; until then the others answer for it.
The records of uploads, which can number in the hundreds of thousands, are still not compared. Their checksums turn damage into an error.

**Test.** `test_rebooted_voter_does_not_copy_damaged_symbol_names`.
