# The test of a long search failed when its job resumed on two workers

`test_long_search_frees_its_saves_and_checkpoints_and_resumes` timed out in two runs of the suite. Both logs show a job that had completed.

**Cause.** The test restarts all three nodes. If one registers late, the job resumes on two, which need far fewer exchanges, and the search ends before the four replaced saves that the test awaits.
An earlier change had blamed only the pacing. With three workers, each of three trials showed at least eleven replacements.

**Change.** The test repeats the restart until the job has three workers. Its assertions are unchanged. A model that did not write the change judged the old test wrong, and the new one as strict.
