# An outage reversed two runs of nightly.sh

- **Found by:** a tester, which is a model.
- **How it showed:** Both exited with 0, and the output had the earlier input's result.
- **Cause:** A run took its number after its first request.
- **Fix:** It takes the number first.
- **Test:** `test_order_of_runs_does_not_depend_on_their_first_request` in `test_nightly_runs.py`.
- **Cost:** None known.
