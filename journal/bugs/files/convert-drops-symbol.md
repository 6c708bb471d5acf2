# `convert` to AT&T text dropped a symbol

- **Found by:** a tester, which is a model.
- **How it showed:** With `foma` or `hfst`, the round trip renumbered the alphabet.
- **Cause:** The dead state was omitted if the last symbol had an arc. That suffices for numbers, but not for names.
- **Fix:** Wherever the symbols are read as names, the dead state is omitted only if each has an arc. Gaps of a symbol table need
  none.
- **Test:** `test_conversion_keeps_the_alphabet` in `test_text_columns.py`.
- **Cost:** Such a file has all arcs to the dead state.
