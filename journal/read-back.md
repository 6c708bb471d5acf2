# Reading a result back before `complete`

**Problem.** A complete job frees its input. The verifier read the rows and the state map, but nothing read the indexes, the manifest or the symbol names, and the tables of shard files were last read
before the first checkpoint. A tester, which is a model, [lost a job that way](bugs/jobs/shard-job-completes-without-ids.md).

**Decision.** The engine returns its verified pieces. One step of the worker indexes all four datasets, writes the manifest, and reads everything again.

| option | why not, or why |
| --- | --- |
| Probe the holders of each segment. | A probe does not read the blocks, so it misses a flipped bit. |
| Read only the tables and the indexes. | The first rows were read at the start of the verification, which can take minutes. |
| Decode and digest every piece again. | The store checks the bytes, and a sum of hashes shows that the index has the locations that the verifier read. Decoding would add nothing. |
| Repeat the check of the grouping at the end. | It reads all records again. Two digests in the checkpoint give the same tie. |
| Put a digest into each piece of a table. | It would not tie the piece to the job, nor show a missing piece. |
| Digest the tables only at the end. | A resumed verification commits again, which resets the count of lost segments. At the start of each epoch, the second failure comes at once. |

Rank 0 reads all index segments, eight at a time. There is one for about 4,096 pieces.

**Cost.** The result crosses the network once more. These are seconds from `submitted_at` to `finished_at`, on three local nodes of one thread on three cores, with a load average above 100. Each range has three alternating runs.

| input | 0.5.0 | with the read-back and the [ties of the verifier](bugs/engine/verifier-trusts-engine.md) |
| --- | --- | --- |
| `generate ids --states 2000 --symbols 8` | 0.11 | 0.10 to 0.12 |
| `--states 1500000 --symbols 32`, as a shard file | 3.04 to 3.93 | 3.22 to 4.17 |
| `--states 4500000 --symbols 32 --numbering hashed` | 9.62 to 13.14 | 9.97 to 12.55 |

The shard job was 6 to 11% slower in each pair, less than the spread of either. The step was not timed on a real cluster.

All fixes of 0.6.0 together cost nothing measurable on an idle machine of 32 cores. These are the seconds of `submit --workers 12 --wait` on 12 local nodes of two
threads, in alternating runs with equal digests:

| input | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| `generate product --states 12000000 --seed 77` | 3.79, 3.01, 3.31 | 3.83, 3.18, 2.92 |
| `generate ids --states 2000000 --symbols 16 --seed 78`, as a shard file | 2.40, 2.42, 2.57 | 2.41, 2.61, 2.45 |
