# A paused voter copies a damaged leader (open)

Found by a tester, which is a model. One voter of three was paused for 10,000 log entries, and a bit of a job's ID flipped in the leader's database.
The voter continued 70 s later. Within 8 s, all nodes had deleted the job's packs, and the only undamaged member was replaced.

**Cause.** The [check of the leader](damaged-leader-spreads-database.md) runs only before a member starts. A running member takes the leader's snapshot at once. The two equal copies then outvote the third.

**Tried.** A node remembers that `get_confirmed_prefix` got differing replies and no majority. It then collects no garbage, and its scrub counts only voters whose newest snapshot
predates that time. In one run of the tester's script, no node lost its packs and no member was replaced. But the download still failed, because the two copies confirm the wrong ID,
and `cluster status` showed no problem.

**Why it is not in the program.** By the code:
- The memory ends with the process, so a restart of the undamaged node brings the loss back. A node that made no such read during the difference never has it.
- If the follower is the damaged one, the copy is good. Today that member is replaced within a minute. With the change it stays, can become the leader, and garbage collection stops for good.
- A complete version needs a stored record of the difference on every node, a status problem, and a command by which the operator names the good database.

**Rejected without a trial.** Stopping the member when the node notices its pause races with the snapshot. Removing the silent voter from etcd would force it through the check,
but also when it could have replayed the log and decided between the two.

**Test.** `test_paused_voter_does_not_copy_a_damaged_leader` is expected to fail.
