# The example compiler turned an assertion into a rule that never matched

Found by a tester, which is a model. `\bshell\b` compiled without a message.

**Cause.** Any backslash and one character counted as an atom.

**Fix.** The compiler has a list of escapes, and refuses all other syntax with the line number. That includes a space at either end of a pattern, a
tab, a pattern that a spreadsheet may have quoted, and a quantifier on a character of several bytes.

**Tests.** `tests/integration/project/test_rule_compiler.py`: `test_other_line_is_named_and_refused`, `test_rules_match_as_regular_expressions_do`.
