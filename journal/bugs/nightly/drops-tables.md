# nightly.sh lost the tables of its job

- **Found by:** a tester, which is a model.
- **How it showed:** The rule IDs of shard files were in no file, and the job was deleted. A `.dfz` output could not get byte classes.
- **Cause:** The script passed no table to `submit` or `download`.
- **Fix:** Two variables name the tables of the input. `status --tables` says which the job has, and the download writes them beside OUTPUT.
- **Test:** `test_tables_of_the_job_stay_beside_the_output` and `test_rule_ids_of_shard_files_stay_beside_the_output` in `test_nightly_runs.py`.
- **Cost:** One more command for each run. The table of an earlier result that the new one lacks is removed just after the download, not with it.
