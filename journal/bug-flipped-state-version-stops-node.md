# A flipped version in a state file stops its node (open)

Found by a tester, which is a model. The error names the file, and deleting that file helps.

**Cause.** The version is checked before the checksum.

**Not fixed.** Checking the checksum first would treat the file of a newer release as damaged if that release computes it
differently. It was not tried.

**Test.** `test_flipped_version_of_a_state_file_does_not_stop_its_node`, which is expected to fail.
