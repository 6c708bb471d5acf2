# A foma job with a literal escape refused its own symbol table

Found by a developer, which is a model. `download --symbol-table JOB.syms` exited with 2 for the symbol `@_SPACE_@`. A tester also
saw that this symbol became a space on its way through a part.

**Cause.** The name is literal in foma, but a table always has escapes.

**Fix.** `download` compares the decoded names, and then takes the job's spelling. A part or an edge list has only its table, so writing
one with such a name exits with 2.

**Cost.** Such an automaton cannot be stored as a part or an edge list until the symbol is renamed.

**Tests.** `test_foma_job_with_a_literal_escape_accepts_its_own_table`; `test_literal_escape_of_foma_is_not_left_to_a_table`.
