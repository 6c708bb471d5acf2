# Without byte classes, `run` took bytes for symbols and reported no match

Found by a tester, which is a model. A `.dfz` file of 140 classes had no table, and every ASCII byte was below its `symbol_count`.

**Cause.** The default applied to any alphabet, in `run`, in `diff` and in the library, which each had their own copy of it.

**Fix.** `select_byte_classes` decides for all of them, and for the writers of `.dfz` files. A byte is a symbol only among 256 unnamed symbols, or if
the user says so. AT&T text is refused even then: its number 97 is symbol 96, and nothing tells byte values of OpenFst from a converted table.

**Cost.** Callers that relied on the default need `--symbols-are-bytes` or `are_symbols_bytes`.

**Tests.** `tests/integration/cli/test_table_numbering.py`: `test_byte_is_a_symbol_only_among_256_unnamed_ones`;
`CompactAutomatonTest.TakesBytesForSymbolsOnlyIfThereAre256OrIfTold`.
