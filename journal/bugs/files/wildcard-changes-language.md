# A symbol table changed the meaning of foma's wildcard

- **Found by:** a tester, which is a model.
- **How it showed:** The result of `?* a` rejected `b a`, and `verify` passed an output of another language.
- **Cause:** A name that only the table had was sent to the sink.
- **Fix:** Such a name gets the transitions of `@_IDENTITY_SYMBOL_@`, also in the output that `verify` reads. Flag diacritics do
  not, and nothing does in the OpenFst dialects, which have no wildcard. With `@_UNKNOWN_SYMBOL_@` it is an error.
- **Test:** `test_wildcard_matches_the_other_names_of_a_table` in `test_text_columns.py`.
- **Cost:** None known.
