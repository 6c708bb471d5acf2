# A failed output left new labels beside old edges

- **Found by:** a tester, which is a model.
- **How it showed:** After a failed `fsync`, the two files were a valid third automaton. So were a part and its symbol table.
- **Cause:** Each file was synced and renamed by itself.
- **Fix:** `commit_file_group` syncs all files, takes a lock, moves the state map and report away, and puts invalid placeholders
  in place of the labels and symbols. It then renames the main file, and installs the others. Each step is synced before the next.
  An error before the main rename restores the old files, and one after it completes the new ones.
- **Test:** `test_fault_in_any_call_leaves_no_mixture` in `test_output_groups.py`.
- **Cost:** Two directory syncs for each companion. After a kill inside the switch, the output is refused until it is written
  again; the placeholder names the hidden file with the content.
- **Other options:** Renaming back to back leaves a window. Removing the old table first is wrong too: a part without its table is
  valid, with another language.
