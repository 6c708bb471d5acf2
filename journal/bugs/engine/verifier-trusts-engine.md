# The verifier trusted three things from the engine

**Found by** a reviewer, which is a model, by reading the code. Each needs a second fault to give a wrong or undownloadable result.

| trusted | fix |
| --- | --- |
| Only a flag of the checkpoint tied the verified internal result to the datasets that the check of the renumbering read later. | The checkpoint keeps the verifier's digests of the internal input, output and state map, and that check computes them again. |
| The expected input checksum came from the engine's checkpoint. | The verifier returns the shape and the checksum that it has read, and the caller compares them with the job's record. |
| The result indexes and the manifest were written after the verification. | They are [read back](../../read-back.md). |

The checkpoint has version 11. One of version 10 resumes; if its internal result was already verified, the job verifies it again.

**Cost.** A renumbered job digests its output twice. `minimize --threads 1` of `generate ids --states 4500000 --symbols 32 --numbering hashed` verified in 4.4 to 4.8 s, against 4.4 to 5.0 s in 0.5.0 (four alternating runs on a loaded machine).

**Tests.** `RejectsTheTranslationOfAnotherInternalResultThanTheVerifiedOne`, `ResultOfAnotherInputThanThatOfTheJobIsRejected`, `CheckpointOfVersion10RepeatsTheVerificationOfItsInternalResult`, `ResultReadBackTest`.
