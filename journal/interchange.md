# Text formats and the offline check

Times are from a 32-core AMD EPYC at a load average of about 100, with `--threads 4` and files in memory. Processor
time is the more reliable figure there.

## Text enters as a part in memory

A text file has no header, so its state count and alphabet are known only at its end. The readers therefore make two
passes: one for the shape, one that fills the table. Keeping the arcs with their line numbers from a single pass would
take 20 bytes per arc beside the table's 4; it was not built. The table then becomes a `Part`, so no command has a
second code path for text.

One run each, on `generate ids --states 300000` (a table of 78 MB):

| format | size | write | read | peak memory of reading |
| --- | --- | --- | --- | --- |
| AT&T | 315 MB | 0.64 s | 2.9 s | 90 MB |
| CSV | 259 MB | 0.42 s | 2.2 s | 91 MB |

## Labels in AT&T text

Final weights are floats, and `fstminimize` moves them onto arcs. Numeric label arcs need dense numbers, and then an
input and its result number their labels differently whenever one label is unreachable; without the table they also
read back as ordinary symbols. Named arcs, `<label:L>`, keep the file self-contained. The cost is that `fstcompile`
needs the symbol table, and it fails clearly without it.

## The start state

OpenFst starts on the first line, foma at state 0. Output that kept the canonical numbers would be a different
language in foma, without an error. So the default output exchanges two numbers, `verify` does not check the numbering
of AT&T text, and a state map is refused where it could disagree with the file.

## The dead state

HFST cannot list the words of an automaton with a looping sink, and its lookup ran out of memory on one with flag
diacritics. So results omit it. Three ways to number the rest were considered:

| option | consequence |
| --- | --- |
| close the gap | the state map no longer fits the file |
| leave a gap, and let the reader put its sink there | exact round trips, but a new digest for every existing file that skips a number |
| leave a gap; only `verify` fills it | chosen: no input changes its meaning |

`convert` is expected to be lossless, so it omits the sink only when the reader would restore it exactly. Omitting arcs can
also change a language: foma's wildcard matches each symbol that no arc mentions, so such a symbol keeps one arc.

## Names and extensions

`ε` is epsilon for lttoolbox and a letter for foma and HFST. Refusing it everywhere would refuse every Greek lexicon, so it is
refused unless the dialect or a symbol table says otherwise, and the dialect alone causes a warning.

A list of allowed output extensions would be complete, but it would break `-o result.tmp`, which was documented. The list of
refused extensions cannot be complete; it covers the automaton, table, document and archive formats that we know.

## The offline check

The first version ran Hopcroft and Karp's union-find check and then minimized the input again. The present one derives
the state map in one breadth-first walk, which decides equivalence, reachability and numbering without the minimizer,
and minimizes only the output. Union-find runs only after a conflict, to find the word. Three alternating runs on
`generate ids --states 4000000 --reduction 2`; the two builds also differ by other commits of the same hour:

| version | wall time | processor time | peak memory |
| --- | --- | --- | --- |
| minimize the input | 14.8, 11.5, 13.2 s | 19.4, 18.2, 19.8 s | 2.0 GB |
| walk, minimize the output | 7.0, 6.0, 6.6 s | 10.8, 10.1, 8.9 s | 1.6 GB |

## What failed

- I assumed that the target of the label arcs is the last state. `fstminimize` renumbers it, and `verify` then rejected
  a correct result for an unreachable state.
- `#` comments were allowed anywhere in a CSV file, which dropped a row that began with a spreadsheet's `#DIV/0!`. They
  are now allowed only before the header.
- Fuzzing the round trip found two kinds of name that a symbol table accepted and the AT&T reader refused: one with
  surrounding spaces, and a malformed label name.
- The reader dropped empty fields at the end of a line. foma writes a tab symbol literally, so the loop of `"<tab>"* a` became
  `0 0`, a final state of weight 0, and `minimize` returned another language without an error. An arc to any other state failed
  as a weight. Such a line is now refused. Reading it as `@_TAB_@` was the alternative, but that is HFST's spelling, not foma's.
- I removed a byte order mark from every line, for concatenated files. The fuzzer showed that this renames a symbol that begins
  with U+FEFF. It also found that the test for an exact round trip ignored the exchange of the start state with state 0.
- foma 0.10.0 crashes on `define X ?* a \b;` after reading its own file, so the test uses `test equivalent`.
