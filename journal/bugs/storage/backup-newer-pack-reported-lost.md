# Packs of a newer format made a job `lost`

**Found by** a tester, which is a model.

**How it showed.** The status advised deleting a job whose packs were intact, but of format 2.

**Cause.** A holder could answer only "present" or "absent".

**Fix.** It also answers that the fragment may be in a newer or an unreadable pack. The job is then `unreachable`, with a
reason that names both versions or the node. A running job gets a transient error, so it keeps its checkpoint.

**Test.** `test_newer_and_unreadable_packs_are_not_lost`.

**Cost.** A job that is really lost stays `unreachable` until such packs of it are deleted.
