# A refused run let an interrupted one replace a later result

- **Found by:** a tester, which is a model.
- **How it showed:** Another input was refused under the job's name, and the repeated first run then exited with 0.
- **Cause:** The refused run's lines in `OUTPUT.runs` hid those of the interrupted one.
- **Fix:** A run is identified by its job and digest until the script deletes that job. A refusal ends only a new run.
- **Test:** `test_earlier_run_does_not_replace_a_later_result` in `test_nightly_runs.py`.
- **Cost:** None known.
