# An empty symbol shifted the columns of an arc

- **Found by:** a tester, which is a model.
- **How it showed:** The weight `0.0` became a symbol, and a transducer an acceptor.
- **Cause:** Lines were split at runs of tabs.
- **Fix:** A run of tabs separates columns only if the arc uses it throughout. Trailing tabs after three columns, changing
  indentation, and a weight in column 3 are errors. With `foma` and `hfst`, a name before a weight may be or contain a space.
- **Test:** `test_empty_att_column_is_refused` in `test_text_columns.py`.
- **Cost:** Arcs that are aligned with varying numbers of tabs are refused, unless they have the same name twice.
