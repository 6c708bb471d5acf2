# After a kill of nightly.sh, its repetition was refused until the job ended

- **Found by:** a tester, which is a model.
- **How it showed:** Exit code 1, "the same command is still running", and nothing wrote OUTPUT.
- **Cause:** The subshell around `submit --wait` outlived the script, with the descriptor of the lock.
- **Fix:** One function runs the commands, and closes it first. A repetition waits 2 s for the short ones.
- **Test:** `test_repetition_after_a_kill_of_the_script_alone_publishes` in `test_nightly_runs.py`.
- **Cost:** A duplicate is refused after 2 s.
