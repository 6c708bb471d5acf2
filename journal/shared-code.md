# Code that the verifier shares with the producer

## Problem

A reviewer, which is a model, planted two faults. With two keys swapped in `LookupPlan`, a cluster completed a result that was not equivalent: the writer of the
output and the verifier mapped the same target to the same wrong state. With one wrong target in `unpack_table`, `minimize` wrote a wrong file: the
verifier compared packed rows, and took its digest from the same expansion as the writer.

## Options

| Shared code | Option | Decision |
| --- | --- | --- |
| lookups | A second planner and protocol in the verifier | Rejected. The placement, the record codec and the transport would still be shared. |
| | A tag stored with each element | Rejected. It adds incompressible bytes to replies that take one or two. |
| | An exact comparison of keys with requests, and one checksum per reply, to which the owner contributes the states | Chosen: 8 bytes a message. |
| expansion of rows | Check the shared expansion against the patches | Rejected. It costs another pass over each row, and does not cover the kernels that expand other values than targets. |
| | The verifier's own expansion | Chosen: about 130 duplicated lines and no further pass. The digest then compares two implementations. |
| exchanges | A checksum in each message | Rejected. It would break the column coding of records. |
| | The sum of sent less received hashes, in the next exchange's summary | Chosen: no further operation. |

## Mutants

`tests/faults/mutations.py` builds the whole tree for each mutant. For CI, all faults of shared code go into one binary, behind an environment
variable; only the mutated sources are compiled. The test takes 10 to 20 s on a loaded machine.

A mutant that changed every message of 24 bytes never reached the verifier: the job hung before. The check of exchanges has a unit
test instead.
