# A flipped bit in a state file kept its node in a crash loop

Found by a tester, which is a model. The file was still JSON, but lacked a key.

**Cause.** State files had no checksum.

**Fix.** They have one. A wrong checksum or a missing field makes a file count as absent.

**Cost.** The checksum is optional, so that earlier releases read the files. A version that is flipped upwards still looks like a
newer release, and stops the node with an error that names the file.

**Test.** `test_damaged_state_files_neither_stop_a_node_nor_spread`.
