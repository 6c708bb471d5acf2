# A killed download left the new result beside the old state map

- **Found by:** a tester, which is a model.
- **How it showed:** A kill after the rename of the result. A state map has no header, so no reader could tell.
- **Cause:** The result, the state map and the report were committed in turn.
- **Fix:** The [file group](csv-output-not-atomic.md) moves the old state map and report away before it replaces the
  result, in `download` and `minimize`.
- **Test:** `test_killed_download_leaves_no_stale_state_map_or_report` in `test_output_groups.py`.
- **Cost:** After a kill, the state map and the report can be absent.
