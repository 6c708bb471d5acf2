# A replaced or refused run of nightly.sh published its older result

- **Found by:** a tester, which is a model.
- **How it showed:** Its repetition exited with 0 after a later run had published.
- **Cause:** Exit code 2 of a first attempt removed the record, so the repetition got a new number.
- **Fix:** Only its own success ends a run. See [the design](../../nightly-runs.md).
- **Test:** `test_refused_run_keeps_its_order_but_not_its_job_name` and the seeded sequences in `test_nightly_runs.py`.
- **Cost:** To return to an input that was once refused, after another was published, a run needs another `JOB`.
