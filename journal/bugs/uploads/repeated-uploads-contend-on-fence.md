# Repeated uploads to a sealed job delayed each other

Found by a tester, which is a model. Of 400, 261 still ran after 150 s. This was a regression of the fence against delayed announcements.

**Cause.** Every confirmation wrote one fence, so all other announcements had to be repeated.

**Fix.** Each command has its own fence, by its paths. Only a confirmation of the whole input fences all.

**Cost.** etcd stores a fence for each command, instead of one for the job.

**Test.** `test_upload_of_another_part_does_not_outdate_an_announcement`.

**Measured**, once, on a saturated machine. All 400 uploads had ended after 77 s: 393 with exit code 0, and 7 by a SIGKILL whose sender I did
not identify. So the tester's script did not pass.
