# The example compiler dropped a rule whose ID was repeated

Found by a tester, which is a model. Comments, a byte order mark and a tab after the ID also ended in tracebacks.

**Cause.** The lines went into a dictionary unchecked.

**Fix.** Lines with one ID are alternatives, and each line is parsed strictly.

**Tests.** `tests/integration/project/test_rule_compiler.py`: `test_rules_match_as_regular_expressions_do`,
`test_file_of_a_windows_editor_equals_a_clean_one`.
