# A flipped version in a state file stopped its node

Found by a tester, which is a model.

**Cause.** The version was checked before the checksum.

**Fix.** A file whose checksum matches once the current version is put back is damaged, not newer.

**Rejected.** Checking the checksum first: a newer release may compute it differently.

**Cost.** None. A file of 0.3.0 has no checksum until it is written again, so its version is still believed.

**Test.** `test_flipped_version_of_a_state_file_does_not_stop_its_node`.
