# Review of the verifier

The reviewer is a language model that wrote none of the verifier. It read the proofs of `docs/design/verification.md` and the bounds of `docs/reference/numbering.md` step by step,
and `src/verify` at e1b1f1d8. No person has reviewed the proofs, and no proof assistant has checked them.

**The proofs and the figures hold. The code left four of their assumptions unchecked.** No job is known to have met one: each needs a further fault.

## Findings

| Assumption | What happened | Fix | Test |
| --- | --- | --- | --- |
| All states have one list of rules. | Each rank of the refinement computes its own list, and verified with it. With another lane symbol on one of two ranks, **a non-minimal output of 4 states passed**. One wrong vote could have caused the split and hidden it. | Rank 0's rules travel with the key, and each rank compares them exactly. | `RejectsRulesThatDifferBetweenRanks` |
| The output has one start state. | Only the owner of the input's start compared its copy, but the result gets that of rank 0. **A wrong start state passed.** | The start's entry of the state map travels with the layout, and each rank compares it. | `RejectsWrongStartStateOnAnyRank` |
| The compared keys are the computed ones. | Saved and spilled keys had only the checksums of the shared storage. With changed segments, **a non-minimal output of 3 states passed**. | The keys have a sum, which is saved with them. | `RejectsChangedKeys` |
| The saved marks of reachability return unchanged. | They too had no check of their own, and a lost mark counts as a proof. Found by reading; no forgery was built. | They have a sum, at one exchange for each save and resumption. | `RejectsChangedUnprovedStates` |

The existing searches could find none of these, because they give every rank the same certificate and change no saved segment. Two questions found them: which inputs does the verifier
take to be equal on all ranks, and which of its own data lets a check *pass* if it is damaged? Damage to a count or a hash makes a check fail. The cost of the fixes was not measured.

The page had these omissions:

- The limit of 2^19 keys a job was given once for the verifier and once for the renumbering. It applies to both together.
- The bound does not cover the input checksum or the checks of shared code, which are fixed hashes of 32 or 64 bits.
- Looking up only patches is sound because each patch is a transition. The page gave only the converse.
- The table of shared code lacked the scratch files. Broadcasts, gathers, the sort and the test for disjoint patches have no independent check, and still have none.

## Checked by reading

| Subject | Result |
| --- | --- |
| Lemmas and induction | Valid, also for round 0, the root, and results that are undefined because a value is absent. |
| Distances | Valid for any 64-bit source, floor and value. The code takes the greatest distance before it applies the floor, which is equivalent. |
| Path hashes | Valid. The equation forces an open state's value below the modulus. A closed state's may be any 64 bits: paths that reach it have met, and the product cannot overflow. |
| Hashes | 2^-96, 9 / 2^64, 730 / 2^96, 6,562 / 2^96 and the four rates of false rejection were recomputed. The five words of an element keep all its bits. |
| Keys | Each is drawn after the segments that it checks exist, and is never expanded. A new attempt starts without a checkpoint, so the 64-bit fingerprint of saved progress is no part of the bound. |
| Coverage | Each open state's equations run from the round before its birth to its last split, also for detached splits and after a resumption. |
| Shortcuts | The ranges of rounds in the block cache, the marks of distances, the minimum depths of patches and the fingerprints of keys are exact. |
| Faults of the prototype | No hash reads padding, and keys have 128 bits. |
| Row and record coding | Producer and verifier share them. A deterministic fault changes the input checksum, or yields another output or certificate, which is checked as decoded. |
| Correct results | None was found that is rejected. 64 sweep rounds and 40 halvings stay below the depth limit of 128. |

## Run

The searches drew rules only for the rounds 1 to 5, and rows only from `pack_rows`. New tests have rules in late rounds up to 2^32 - 3, and arbitrary references, needless patches and repeated
symbol sets. They found nothing.

| Run | Seeds | Result |
| --- | --- | --- |
| mutation and forgery tests, before the fixes | 7101 to 7106; 7107 on large inputs | passed |
| the same and the new mutation tests, after three fixes; the mutation tests with 64-bit IDs too | 7201 to 7204 | passed |
| 37 tests under ThreadSanitizer, after three fixes | default | no report |

## Not checked

- No run had 2^32 states or more. The high words of IDs were checked only by reading, and by mutants that add 2^32.
- No test forced a theft or a lost machine. Of `run_piece_tasks` and the communicator, only the interfaces were read; `RankService` and the storage were not read.
- The decoders of targets, of permuted pieces and of `record_codec` were not read, nor the writers that compare digests.
- The vector kernels ran on one machine. Their other instruction sets were only read.
- The checks of the renumbering were read, but got no new forgery.
