# AT&T text lost gaps, and verify decoded a literal escape

Found by a tester, which is a model. Release 0.3.0 does the same. With the table `a 1`, `b 3`, a round trip through AT&T text gave two symbols instead of three.
`verify --att-dialect foma` accepted a result with the symbol `@_SPACE_@` for an input with a space, and the reverse.

**Cause.** A sorted table was [not used](att-table-widens-alphabet.md), so its gaps were dropped. `verify` decoded both names before it compared them, and left AT&T output to the reader, which does the same.

**Fix.** No new mark was needed: dfamin has always written each gap as `<unused:N>`, whereas a table of character codes skips the numbers. A sorted table is used if it names all its gaps.
`verify` compares the names of every output, and for foma literally.

**Cost.** AT&T text that 0.3.0 wrote with such a table is now read with it, which changes its digest. The changelog has the upgrade step.

**Tests.** `test_round_trip_through_att_text_keeps_the_gaps_of_a_sorted_table`, `test_verify_tells_a_literal_escape_of_foma_from_its_character`.
