# A label table was checked only against the parts of its own upload

Found by a tester, which is a model. A job completed with a label that its table lacks, and so gave no `.dfz` file.

**Cause.** Only a client saw labels and tables together, and only those of its own command.

**Fix.** A client without `--label-table` fetches the job's table, and checks the parts that the job lacks. Stored parts are exempt, so that an upload that succeeded succeeds again.

The node checks the earlier parts when a table arrives, and all parts that came without it at the seal, which also covers concurrent uploads and older clients.

| option | why not |
| --- | --- |
| store each part's set of labels | It can be as large as the part, and costs every upload, also of jobs without tables. |
| check in the job's first epoch | The job is accepted by then, and its failure frees the input. |
| read the parts on the node that serves the request | For billions of states, that exceeds the client's timeout. |
| **record each part's highest label, and let all nodes read the parts that the table does not cover without a gap** | Chosen. A table of consecutive labels needs no read. |

**Cost.** An upload of parts without tables downloads the names and tables of its job, at most 16 MiB. With a sparse table, the parts that came without it are read once at the seal, and
those that precede it once more. Not timed.

**Test.** `test_label_table_is_checked_against_the_parts_of_other_uploads`, `test_label_table_is_checked_against_the_parts_of_earlier_uploads`, `test_nodes_share_the_check_of_a_sparse_label_table`,
`test_seal_checks_the_labels_that_no_client_has_checked`.
