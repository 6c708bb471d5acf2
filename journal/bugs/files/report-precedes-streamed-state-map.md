# A report confirmed a state map that standard output had refused

- **Found by:** a tester, which is a model.
- **How it showed:** `download -o FILE --state-map - --report FILE >/dev/full` exited with 1, but left the new output and a report that lists the state map.
- **Cause:** Standard output cannot be restored, so it was written after all files, although the report must be last.
- **Fix:** A state map goes to standard output before any file is replaced, and a report after all.
- **Test:** `test_no_report_precedes_a_state_map_on_standard_output`, which failed on the old program.
- **Cost:** If the output then fails, the reader has a state map without its output, and the exit code 1.
