# After a late mount, an outdated disk counted as intact

Found by a tester, which is a model. A node started on the empty mount point, was admitted and confirmed a job. When it returned with its disk, a
rebuild took the job back.

**Cause.** The disk brought back the old records together with their seal. Nothing outside it showed that another store had answered for this node.

**Fix.** Each store has a random ID, and the formation record beside `node.toml` has that of the last admitted one. A store with another ID counts as restored. A
store that was never admitted has confirmed nothing, and leaves that file alone. A node that cannot write beside `node.toml` lacks this protection.

**Tests.** `test_outdated_volume_counts_in_no_majority[late_mount]`, in `tests/integration/membership/test_returning_volume.py`.
