# The one-night recipe deleted the result after a failed download

- **Found by:** a tester, which is a model.
- **How it showed:** With a full output disk, it removed the data of all nodes and exited with 0.
- **Cause:** It checked no exit code. Nodes on one host also shared a PID file.
- **Fix:** It runs under `set -eu`, waits for each upload, and has a PID file and a log for each node.
- **Test:** `test_one_night_recipe_stops_at_its_first_failure` in `test_nightly_runs.py`.
- **Cost:** After a failure, the nodes keep running.
