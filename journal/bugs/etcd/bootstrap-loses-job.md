# A second `cluster bootstrap` denied a complete job

Found by a tester, which is a model. One voter was down, one reinstalled, and one had never started.

**Cause.** The command asked only the voters that answered.

**Fix.** It writes the [formation record](../membership/operator-emptied-first-node-forms-second-cluster.md) into the operator's directory,
and requests no formation if it finds one. It still succeeds on a cluster with a quorum.

**Cost.** The refusal comes only after `--timeout`, because the voters may be starting.

**Test.** `test_second_bootstrap_leaves_the_job_of_the_absent_voter`.
