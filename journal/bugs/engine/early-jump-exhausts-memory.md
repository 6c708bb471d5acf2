# The early jump ran out of memory on 40 machines

Recorded in release 0.3.0, by a model.

**Symptom.** One node ran out of memory in the depths of the early jump of 2 billion states (full-size-runs.md).

**Cause.** Not confirmed, because that run cannot be repeated on one machine. By the code, `estimate_depths` holds 24 bytes a state: parents, depths,
links and a worklist. It and the probes also ran before the jump had freed the fingerprints and the member index, which take up to 26.

**Fix.** Both are freed before the probes, which is more than the 8 bytes a state that were suspected.

**Tests.** None shows the original failure. The jump tests cover the changed order.

**Cost.** A jump that a probe cancels has freed them in vain.
