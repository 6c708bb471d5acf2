# An empty field still shifted a column between spaces

- **Found by:** a tester, which is a model.
- **How it showed:** `1 0` with empty symbols was a final state, a weight became the symbol `0`, and a row index became the state.
- **Cause:** The AT&T parser counted only tabs. The row index was decided for each row.
- **Fix:** Those arcs are refused, and all rows must agree on the index.
- **Test:** `test_empty_symbol_between_spaces_is_refused` in `test_text_columns.py`.
- **Cost:** A final state with the weight `0` and two trailing spaces is refused.
