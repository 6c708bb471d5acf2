# A table of character codes beside AT&T text widened its alphabet

Found by a tester, which is a model. It was a regression of reading `NAME.att` with `NAME.att.syms`: with `a 97` and `b 98`, the result had 98 symbols instead of 2.

**Fix.** A table whose names are in the default order is not used, unless they are numerals.

**Cost.** A table in another order still changes the result against 0.3.0, because a round trip needs that. The changelog has the upgrade step.

**Test.** `test_table_with_other_symbols_is_not_used`.
