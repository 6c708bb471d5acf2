# DOT labels exceeded the limit of Graphviz

- **Found by:** a tester, which is a model.
- **How it showed:** A syntax error with 2,500 named symbols.
- **Cause:** An edge listed all its names.
- **Fix:** A label is cut after 2,000 bytes, between characters and before escaping, and ends with the number of symbols.
- **Test:** `test_dot_label_fits_the_limit_of_graphviz` in `test_text_columns.py`.
- **Cost:** The drawing omits the other names.
