# An upload of only empty parts dropped its tables

Found by a tester, which is a model. The one machine that passed `--byte-classes` had a part without rows. Every command exited with 0, and the `.dfz` result had no classes.

**Cause.** The client returned early if no part had a segment.

**Fix.** With names or tables, it finishes an empty part, so that the job stores or compares them.

**Cost.** Such an upload creates the job if the name is free.

**Test.** `test_empty_part_brings_its_tables`.
