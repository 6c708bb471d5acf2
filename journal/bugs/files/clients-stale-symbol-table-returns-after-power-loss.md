# A removed symbol table returned after a power loss

- **Found by:** a tester, which is a model.
- **How it showed:** In a copy of the disk image, a confirmed result had the names of the previous one.
- **Cause:** The table was removed after the last sync of the directory. The library never removed it.
- **Fix:** The [file group](csv-output-not-atomic.md) syncs each removal. The library writes through it too.
- **Test:** `test_each_change_of_a_name_is_durable_before_the_next` in `test_output_groups.py`.
- **Cost:** None known.
