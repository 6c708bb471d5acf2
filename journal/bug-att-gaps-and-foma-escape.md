# AT&T text loses gaps, and verify decodes a literal escape

Open. Found by a tester, which is a model. Release 0.3.0 does the same.

**Cause.** A sorted table is [not used](bug-att-table-widens-alphabet.md), so its gaps are dropped. `verify` takes a literal `@_SPACE_@` of foma for a space.

**Fix.** None has been tried. Keeping the gaps needs a mark on the tables that dfamin writes.

**Test.** `test_round_trip_through_att_text_keeps_the_gaps_of_a_sorted_table` is an expected failure.
