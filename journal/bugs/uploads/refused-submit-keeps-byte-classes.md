# A refused submit kept its byte classes

Found by a tester, which is a model. `submit --job-id --byte-classes` with a wrong digest exited with 2, but the job had the classes: the corrected command was refused, and one without the option got a result with the stale classes.

**Cause.** The client committed the table before the node compared the digest and the coverage. A `submit` with inputs did the same with its parts and tables.

**Fix.** Without inputs, the client stores only the content, and the transaction that seals the job adopts its hash. With inputs, the request that adds them carries the submission's expectations, and the node applies the checks of the seal first.
A client of 0.5.0 gets the first of these too: a created job ignores its request to add tables without parts.

**Cost.** A `submit` with some of the parts reads the job's part records twice. A `submit` without inputs makes one more request, for the version of the cluster.
On three local nodes of a busy machine, medians of 25 alternating runs, 0.5.0 against this: 162 and 160 ms with the whole input, 149 and 157 ms with one of two parts, 82 and 91 ms without inputs.
A `submit` whose inputs bring names or tables asks all nodes for their free space twice. One without them does not, and leaves its rows uploaded if they do not fit.

**Test.** `test_refused_submit_stores_no_byte_classes`, `test_refused_submit_stores_none_of_its_inputs`,
`test_submit_that_does_not_fit_stores_no_tables`, `test_commands_agree_with_the_model`.
