# One flipped bit in memory failed a valid shard job, and blamed its input

**Found by** a reviewer who read the code, and reproduced by a tester; both are models. With a bit flipped in the grouping's index, the job named a conflict that the file did not have, and its records were deleted.

**Cause.** The verdict came from one table in memory, and nothing checked it.

**Fix.** The verdict only names a transition, and starts another attempt. That scans the stored records for this transition, with code of the verifier, and fails the job only if it finds the fault too.

The hint was to compare the errors of two groupings. But the ranks read their pieces in random order and may be other nodes, so an input with several faults gives other messages each time. A bug of the grouping would also confirm itself.

**Cost.** An invalid input is reported one scan of its records later, with `attempt` 2.

**Tests.** `test_wrong_grouping_is_rejected_and_repeated` with the mutant `erased_cell`, `TransitionCheckTest`, and `FaultsOfTheInputThatNoAttemptConfirmsCountAsFailedVerifications`.
