# A hosts table with the port `9000.0` was refused

Found by a tester, which is a model. pandas writes a column with an empty cell that way.

**Cause.** The cells were joined as text.

**Fix.** `CellParser` reads the port, and a null is the default. A second tester found that `9000.0` became the zone in a file without a header; that is now
refused like `9000`.

**Tests.** `tests/integration/membership/test_hosts_file.py`: `test_variants_equal_clean_file`.
