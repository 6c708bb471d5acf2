# An AT&T result was read with other symbol numbers than its byte classes

Found by a tester, which is a model. A rule for `bc` fired on `ab`.

**Cause.** The writer omits arcs to the dead state, so an unused name vanished. The reader then numbered the remaining names, and ignored the table
beside the file.

**Fix.** A writer that knows of byte classes keeps the dead state if the alphabet needs it. A reader refuses byte classes if the table beside the text
has all its symbols, but under other numbers. Mapping by that table instead would be right for our own outputs, but would silently change the meaning
of classes that were made for the documented numbering, and the two cases have the same files. Text on standard output has no table, so it is refused
with byte classes unless its names are in the order of a reader.

**Cost.** Such a text has an arc for every transition.

**Tests.** `tests/integration/cli/test_table_numbering.py`: `test_att_result_reports_the_rules_of_its_input`,
`test_byte_classes_must_fit_text_on_standard_output`.
