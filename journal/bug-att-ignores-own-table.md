# Minimizing numeric AT&T text in place replaced its symbol names

Found by a tester, which is a model. The table then had numerals.

**Cause.** The table beside an AT&T file is read only with `--symbol-table`, so it was not protected as an input.

**Fix.** The table of a file with numbers is protected, unless it has only numerals. A second tester showed that this must cover links and compressed files. The tester also saw that a round trip through AT&T text numbers the symbols by their names. That is documented, and keeps the language over those names, but changes the digest. It is open, with an expected failure in `test_known_issues.py`.

**Test.** `test_output_does_not_replace_the_only_names_of_its_input`.
