# nightly.sh kept selecting a job that had refused its input

- **Found by:** a tester, which is a model.
- **How it showed:** After only a symbol name changed, the runs of all later days exited with 2.
- **Cause:** The refused run counted as an interrupted one.
- **Fix:** A refusal ends the run in `OUTPUT.runs`, and a job that is lost or has an ambiguous digest is not selected.
- **Test:** `test_next_day_does_not_select_a_job_that_refused_the_input` in `test_nightly_runs.py`.
- **Cost:** None known.
