# Uploading the next job in many parts failed the running job

Found by a tester, which is a model. 100 uploaders drove nodes of 256 MiB to 360 MiB.

**Cause.** Each upload listed all parts twice, and up to 32 threads built every record and JSON value.

**Fix.** `upload` lists nothing. Parts are read in pages, which share a 32nd of the memory limit. `GET /parts` is admitted as a transfer,
has pages, and is written as text.

**Cost.** `GET /parts` can get 429, and needs `limit` above 65,536 parts.

**Test.** `test_readers_of_a_long_part_list_stay_within_the_memory_limit`.
