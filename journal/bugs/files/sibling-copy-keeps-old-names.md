# An overwritten compressed file kept its old names

- **Found by:** a tester, which is a model.
- **How it showed:** After `minimize -o out.dfa; gzip -f out.dfa`, twice, with equal rows and other names.
- **Cause:** The [copy of a table](symbol-table-detached.md) is tied to the rows only, and an own table always won.
- **Fix:** If the times of the files allow that a sibling was compressed onto this one, its table must agree with the own one.
  Otherwise reading exits with 2. The [sibling record](../../sibling-record.md) now gives that error without times.
- **Test:** `test_overwritten_sibling_does_not_keep_its_names` in `test_output_groups.py`.
- **Cost:** The user removes one of the two tables.
- **Other options:** Choosing a table by time would be a guess after `cp -r`.
