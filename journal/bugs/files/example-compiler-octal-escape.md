# The example compiler turned an octal escape into three bytes

Found by a tester, which is a model. `\015` compiled to NUL, `1` and `5`.

**Cause.** That of [the word boundary](example-compiler-word-boundary.md): any backslash and one character counted as an atom.

**Fix.** The same list of escapes. An octal one is refused with its line number.

**Tests.** `test_other_line_is_named_and_refused` has `\012`.
