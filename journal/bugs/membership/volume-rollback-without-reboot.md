# A volume that was rolled back without a reboot counted as intact

Found by a tester, which is a model. With one other node down in turn, a complete job was unknown, and its name accepted another input.

**Cause.** The evidence of a rollback was in `run/`, on the same volume, and the boot ID had not changed.

**Fix.** `StoreWitness` keeps a fingerprint of the saved records in `/dev/shm`, which no volume rolls back. It is written before and after each save,
so a kill between them contradicts no intact store. A store with another fingerprint counts as restored, and one without the file as rebooted.

**Cost.** Two small writes to memory for each save, and one file for each node until the next boot. A container that gets a new `/dev/shm` counts as
rebooted.

**Tests.** `test_outdated_volume_counts_in_no_majority[snapshot]`, in `tests/integration/membership/test_returning_volume.py`.
