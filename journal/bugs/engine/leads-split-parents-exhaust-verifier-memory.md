# The verifier put all splits on the owner of their parents

Found by a tester, which is a model.

**Symptom.** 8,000 chains of 1,000 states, numbered level by level, failed in the verification on 7 nodes, even with the memory for no scratch files.

**Cause.** The first state of each chain is the parent of all its splits, and those states are adjacent. One rank held about 50 bytes for each state
of the whole automaton.

**Fix.** The ranks count the splits of each group of consecutive parents. Those of a group with too many are divided among all ranks by their shares.
A holder reads the output piece of the parents itself, and gets their lineage, traces and jump records from the owner. Its tasks have the first state
of that piece, so saved positions keep their meaning. Such tasks can share a first state, which at first made a range of a sweep empty, and the sweep
endless. Scratch files on the one rank were rejected, because its messages would still grow with the whole job.

**Tests.** `test_admitted_shapes.py` (`hot_parents`), and `HotParentsTest` for the verdicts.

**Cost.** One more pass over the lineage and two exchanges; with such groups, a few more exchanges for each check.
