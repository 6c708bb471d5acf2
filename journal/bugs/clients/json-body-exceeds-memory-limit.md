# A malformed request body took up to 250 times its size

Found by a tester, which is a model. 16 MiB of `[` took a node of 256 MiB to 1,016 MiB, and so did a segment of 4 MiB.

**Cause.** The server reserved the size of a body, and then built a whole JSON document from it. `decode_records` allocated for the count that
a piece declared.

**Fix.** A part list is converted one receipt or part at a time, with limits on the depth, on the values that are not yet converted, and on a
token. The last is needed because the parser keeps copies of all text since the previous string or number. A JSON body reserves twice its
size, and one that exceeds the whole share of transfers gets 429 unless the process has that much unused. The list of states of a
piece may not exceed its row count.

**Cost.** The doubled reservation admits fewer large JSON requests at once.

**Test.** `test_malformed_bodies_stay_within_the_memory_limit`.
