# Shard files on one machine

## Problem

A distributed compiler has IDs such as `worker << 40 | index`, sets of rule IDs and omitted dead transitions, and keeps a transition at
its target's owner. dfamin took none of that. This entry covers one machine; shard-grouping.md covers a cluster.

## Grouping

| option | cost | verdict |
| --- | --- | --- |
| Sort the records by source | 20 bytes a record, in memory or on disk, and a second sort or a lookup for the targets | not built: five times the table |
| Translate the IDs, and pass the records to the partitioning of edge lists | bounded memory, but the state count depends on whether any transition is missing, which is known only at the end | not built; the candidate if sparse inputs outgrow the table |
| Collect the IDs, then store each record in its cell of a table | 4 bytes a cell and 45 a state; no temporary file | chosen |

A cell is set by compare-and-swap, which finds conflicts and accepts duplicates in any order and on any thread. A state that receives 30% of the records is only
read, and a cache of 16,384 recent IDs for each thread keeps it away from the locks of the ID set.
The weakness is an input that omits most transitions of a large alphabet: its table is larger than its files.

The refusal by headers assumes that no record is a duplicate. An exact bound would need the whole first pass, which takes minutes on the inputs
that it should refuse. It can be wrong only for an input of several times the machine's memory with many duplicates.

## What is checked

Comparing the records with the *result*, through the state map, proves equivalence. It says nothing about the unreachable states, which decide the
label numbers, and does not serve `convert`. So `check_grouping` compares the records with the *table*, exactly and in both directions, and the verifier
compares the result with that table by its checksum. The hash index is only a hint there: each index is confirmed by `state_ids[index] == id`, and
those must ascend. The unit test changes every label and target to every other small value, and tries mappings that are wrong but keep the language.

A multiset hash would save the third pass, but duplicates break it unless the reader says which records they are, and then it is trusted.
Both sides share `scan_records`. The Python reference covers that, and so does the digest, which the first and the third pass compute.

## Numbers

docs/reference/shards.md has the table: the whole command takes 2 to 4 times as long as with an edge list, and reading alone about 10 times. The load average
was 85 to 120 on 32 cores, so the ranges are wide. `minimize` of `ids` as an edge list took 2.6 to 3.5 s before and 2.6 to 3.3 s after.

- In a profile of `info` on `ids`, the lookups of IDs take 30%, the check 21%, the table 13%, the ID set 10% and the digest 6%. Sorted records
  repeat their source 64 times, and the lookup does not use that yet.
- The first check had no prefetch instruction: GCC dropped the calls of two functions that only prefetch. With `always_inline`, reading shuffled `sink`
  went from 13.3 to 16.9 s down to 8.6 to 11.8 s.
- A large compressed file is decompressed three times on one thread, at 4.2 s for each pass over 2.4 GB. That is nearly all of its reading time. Frames that declare their size
  could be decompressed in parallel.
- I expected generated files of similar size. With ranges of states as owners, one of eight gets 92% of `ids` and 41% of `sink`.

## The writer

The header has the record counts, and the digest share is a sequential hash from the header on. A writer that needs the counts in advance would write once, but a compiler
does not know them. So the records wait in a temporary file, already compressed, and its blocks are freed as they are copied.

No family of the generator has a dead state, so it omits no transition. The tests get missing transitions from the Python reference and from a subset construction.

## The label table

`minimize INPUT -o OUTPUT` must work for shard files, so a missing `--output-label-table` is a warning. An implicit file beside the output was the alternative: it
would be a third kind of companion, with the sibling rules of the other two. The table is replaced as one unit with the output, so one command never leaves yesterday's
table beside tonight's result. `--label-table` stays an input.

## diff

Equal rule sets in all pairs of states is too strict: a rule that keeps matching and one that matches once report the same payloads. So the definition needs a search for each rule that stops at its first match.
One common search decides every rule that never differs, or first differs on a path without a match. Only the others get their own search, which in the worst case is one
for each rule. Searching 64 rules at once with a bit mask would be the next step.

One run each, on `ids` with 2 million states: shard files against their result took 8.2 s, most of it reading. Seeds 1 and 2 took 23 s and 1.7 GB, for 40,154 changed rules.
`run` scanned 100 MB of uniformly random symbols in 1.1 s, which mostly stays in a few cached rows.

If a byte has a symbol in only one automaton, `run` fails with the other for such a payload, and reports nothing. `diff` refuses that input instead of calling every rule changed.
