# Converting an AT&T result hid that its symbols were renumbered

Found by a tester, which is a model, in the fix of [the renumbered result](att-result-renumbers-byte-classes.md). `run` refused the text, but not its
conversion.

**Cause.** The reader still ignored the table that dfamin had written, and only a command with byte classes looked at the difference.

**Fix.** If a name has no arc, the writer adds the name `<label:0>` to its table, and a reader numbers the symbols by a table with that marker.
Adopting every larger table would have changed the digests and the results of existing inputs. So a text of another tool, or of an earlier release, is
still numbered by the names that occur.

**Tests.** `tests/integration/cli/test_table_numbering.py`: `test_att_result_reports_the_rules_of_its_input`.
