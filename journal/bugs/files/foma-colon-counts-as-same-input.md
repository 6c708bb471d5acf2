# A job took foma's symbols `:` and `@_COLON_@` for one input

Found by a tester, which is a model. The second `submit` exited with 0, and got the first language.

**Cause.** The hash of the names decoded escapes, which foma does not have.

**Fix.** It decodes them only for the other dialects.

**Cost.** None known.

**Test.** `test_escape_in_foma_text_is_another_name`.
