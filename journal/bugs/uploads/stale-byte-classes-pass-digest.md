# The previous night's byte classes passed the expected digest

Found by a tester, which is a model. A job with tonight's shard files and the previous `classes.csv` passed `--expect-input-digest`, and its result gave 45 wrong rules.

**Cause.** The digest covers only the rows or the shard files.

**Fix.** `--expect-input-digest` also takes a full digest, which `dfamin info` prints, and which covers the names and tables. A digest of 16 digits still says nothing about them.

**Cost.** With a full digest, `wait` fetches the job's tables once.

**Test.** `test_full_digest_refuses_the_byte_classes_of_another_night`, `test_table_digest_has_the_documented_formula`.
