# A recovery, `cluster add` or `cluster remove` disabled the check of `added_node`

Found by a reviewer and a tester, which are models. A cluster that was [rolled back to before a growth](rollback-before-growth-serves-alone.md)
accepted a job from a current client.toml, and lost it when the later voters returned.

**Causes.**
- A cluster that was once recovered skipped the check for good, because a recovery may discard an addition.
- `cluster add` on the rolled-back cluster replaced `added_node` by an ID that only this cluster knew. The true cluster then refused the file.
- `cluster remove` of a later node wrote a record that made its ID known, and said that its data was no longer needed.
- A `cluster add` that was interrupted before it wrote client.toml did not write `added_node` when it was repeated.

**Fix.** No cluster skips the check. Both commands fail while etcd lacks the `added_node` of the operator's directory.
`cluster remove --accept-data-loss` is the operator's consent. A repeated `cluster add` writes the ID.

**Rejected.** Storing the generation of the addition, and skipping the check only in later generations. It needs a second comment and header,
and generations of two survivors have no order. The survivor of an abandoned recovery would still skip the check for the majority's additions.

**Cost.** If the survivor of a recovery missed the latest addition, the job commands fail until that node has [started](reinstalled-node-defeats-rollback-guard.md) or is removed. The error names the command.

**Test.** `test_lost_addition_blocks_jobs_until_the_operator_accepts_the_loss` and `test_repeated_addition_completes_the_client_configuration`.
