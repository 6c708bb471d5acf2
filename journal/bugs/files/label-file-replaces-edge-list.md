# `-o a.csv` replaced the edge list a.labels.csv

Found by a tester, which is a model. Both commands exited with 0.

**Cause.** Any file with the name of the labels was replaced.

**Fix.** An edge list there is an error.

**Cost.** None known.

**Test.** `test_labels_do_not_replace_an_edge_list`.
