# Second review of the checks

A model that wrote none of this code read it, and tested what the reading left open. It found no way for a wrong minimization or a wrong grouping to pass.
It found four ways for a `.dfz` file to give wrong rules without an error. Each got a test that failed before its fix.

## Fixed

| hole | fix |
| --- | --- |
| `dfamin verify` compared only labels. It accepted a `.dfz` output with other rule IDs or byte classes than the input's. | The checks `label_table` and `byte_classes`. |
| `run` refuses named symbols without byte classes, but the writers made such a `.dfz` file. The library's scanner sees no names, and takes each byte for a symbol. | `minimize`, `convert` and `download` refuse it if it has a label table. |
| `read_table_files` took parts of different results together. | It opens them as `CompactAutomaton` does. |
| The checksum seed covered only the rows. A page with its checksum from a file with other rule IDs passed. That takes two matching faults. | The seed covers the tables. Readers take it from the footer, so the format is unchanged. |

## The verifier

| subject | why it holds |
| --- | --- |
| round ranges | Each read of `find_blocks`, `find_ancestor` and `find_record` was traced to the range that requests it, also for detached and resumed tasks. Owner and requester decide on a parent by the same first round. |
| lineage | Each birth is compared with the parent's before a block is read. |
| row hashes by patch | Each change reads the old target from the expanded row, so the sum is that of the row, in whatever order the patches come. |
| rule masks, caches | A mask only has too many bits. A cached block does not depend on an ancestor that was not fetched. |
| spilled records | The proof holds for any certificate. It needs each read to return the same records, which only the page checksums show. |
| renumbering | The numbering check makes the map of output states surjective, and so a permutation. The pairs of the state map do that for the input. |
| numbering by least member | The verifier assumes no order of parents and children. The depth limit is 128, against 64 sweep rounds and 40 halvings. |
| 2^40 states | Counts, keys and multiset words keep all bits. This was read, not run. |

No proof in the tests reached round 65,535, from which a range is unlimited: the naive refinement is too slow for that. `delay_proof` now moves a small proof there, behind a chain.
The verifier agrees with the naive checker on those. With `get_last_round` changed to return 65,535, three of the eight shards fail.

## The check of a grouping

The proof, the arithmetic and the exact checks agree with the formats. The key is drawn after the rows are committed. A checkpoint exists only after the check has passed, and each
new grouping clears it. The reader refuses the reserved symbol of matches in a transition.

Two wrong guesses: that the record (source, 0, 0) has the checksum 0, but `mix_bits` adds a constant first; and that `has_checkpoint_` has a data race, but it is atomic.

## Changed tests

- **The outage on half-full disks** is as strict as before. Its assertions are unchanged, and the substitutes now have half-full disks too.
- **The mutation tests** have as many mutants, and their faster oracles still compare exactly. The shards of four mutants had lost the assertion that over a third are rejected.
  Such a shard now draws further mutants, up to 25, until two are rejected, and fails otherwise.

## Left

- `verify` has no table options, so it cannot check the tables of a `.dfz` output against CSV files.
- Parts that no job wrote have the result digest 0, so only their shape and tables tie them together. Uploads from several machines do not compare that digest.
- The uploader itself subtracts the checksum of the duplicates that it drops. If it dropped another record, no check would notice; only tests cover it.
- Downloaded IDs and rule sets have no digest from the check.
- The grouped rows are tied to the verifier by the 64-bit checksum, as any input is. So the bounds of 2^-114 and 2^-83 do not combine into one for the files.
