# A part lost its symbol names, or got those of another

- **Found by:** a tester, which is a model.
- **How it showed:** Through a link, after `gzip out.dfa*`, and after `out.dfa.zst` was written beside `out.dfa.gz`.
- **Cause:** The search knew neither links nor compressed tables, and the writer removed a table that another file used.
- **Fix:** `companion_tables.cpp` has the rules for readers and writers. A table that a sibling uses stays, and an output without
  names then gets an empty one. If the output needs that very path, the sibling first gets a copy. A table with two possible
  owners of different content is an error.
- **Test:** `test_writing_a_sibling_keeps_the_names_of_both` in `test_output_groups.py`.
- **Cost:** Making or using such a copy reads the sibling once more.
- **Other options:** A plain copy would go stale when the next `gzip -f` overwrites the sibling, so the copy has a hash of the
  sibling's content. The [sibling record](../../sibling-record.md) has since replaced that hash and the empty tables.
