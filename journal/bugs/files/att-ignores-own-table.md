# Minimizing numeric AT&T text in place replaced its symbol names

Found by a tester, which is a model. The table then had numerals.

**Cause.** The table beside an AT&T file is read only with `--symbol-table`, so it was not protected as an input.

**Fix.** The table of a file with numbers is protected, unless it has only numerals. A second tester showed that this must cover links and compressed files. The tester also saw that a round trip through AT&T text numbers the symbols by their names. A file is now read with its table if both have exactly the same symbols, which `convert` ensures. That changes the digest of such a file if its table is not sorted. A larger table stays unused, because it would change the alphabet of inputs that 0.3.0 read without it.

**Cost.** That change of the digest, and exit code 2 for an output that would replace the protected table.

**Tests.** `test_output_does_not_replace_the_only_names_of_its_input`; `test_round_trip_through_att_text_keeps_the_symbol_numbers`.
