# Text input: refuse what is not understood

Testers, which are models, found four inputs that 0.4.0 misread with exit code 0: a partition directory `is_start=true`, an unknown
header of a hosts file, a table beside AT&T text that made `-` epsilon, and a dead state 0 without a start column. Each earlier fix of
these kinds had added a spelling to a list of refused things, so the next spelling passed.

## Partition directories

| option | consequence |
| --- | --- |
| refuse more names for `start` | the next name passes |
| refuse every `NAME=VALUE` | refuses inputs below `run=7/` |
| refuse a partition that holds exactly one state | misses two start states, and `weight=2` above edges |
| refuse a column that differs between files, except known storage columns and dates | chosen |

The old exception for dates accepted any four digits, so `start=1234` was ignored too. A number now counts as a date only if it is no state.

## The default start state

Requiring the `start` column would close the kind, but would refuse every documented file without it. Refusing unreachable states would
too, since removing them is part of the job. The check therefore refuses only a trivial result from an input that is not trivial. It stops
at the second label that it reaches. **A wrong start state that reaches two labels cannot be detected.**

AT&T text that begins with state 0 has that start state in every tool, so it gets only a warning.

## The table beside AT&T text

Always using the table would change the alphabet and the digest of inputs with a larger table (`journal/bugs/files/att-table-widens-alphabet.md`). So
it always decides what is epsilon, and numbers the symbols only as before.

I first protected every such table from an output. `test_space_passes_from_hfst_to_foma_and_openfst` then failed: a conversion in place to
another dialect must respell the table. A table that dfamin itself would write is therefore still replaced.

A table without the number 0 does not make `<eps>` an ordinary symbol, unlike in OpenFst: a script that numbers all names from 1 writes such a table.

## Values

`t` and `f` for labels introduced a misread of their own: with `f` for final and `n` for non-final, both would be 0. Hence one notation per file.
`1.25e3` is exact from a writer of shortest forms, and may be rounded from one with a fixed precision. The latter shows in a sign of the exponent
(`printf`, spreadsheets) or in trailing zeros of another number.

## Hosts files

A header is optional, and any word is a valid host name, so no rule is complete. A line with one known column name is a header, and all its
names must be known. A header of only unknown words is refused if its form differs from all later lines. A lower-case word above numbered
names, as in `master`, `worker-1`, is too common to refuse, so **such a header of one unknown word still becomes a host**. Name lookups would
decide it, but `cluster init` must work before the machines exist. A header or a port overrides each heuristic about a field's meaning.

Title lines above the header stay an error, because `Cluster inventory` is also a valid host and zone.

## Cost

`info` on `generate ids --states 100000`, in processor seconds of three alternating runs on a loaded machine. The noise exceeds any difference.

| format | 0.4.0 | now |
| --- | --- | --- |
| CSV | 1.21, 1.11, 0.94 | 0.95, 1.18, 1.22 |
| AT&T | 1.63, 1.82, 1.12 | 1.79, 1.17, 1.71 |

## Variants

A generator of format variants wrote 194 files from three hosts files, an edge file, a label file and an AT&T file. None was misread. 137 gave the
expected result, 56 were refused with the cause, and an emptied AT&T file is the empty language, with a warning.
